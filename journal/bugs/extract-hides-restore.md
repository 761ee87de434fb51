# `verify` passed an extract across a restore with no word of it

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** A restore had lost three of a subject's six verdicts. `verify` said that no others match, and nothing of the jump.

**Cause.** Only an export of the whole log looked for jumps.

**Fix.** Each verdict of an extract proves its position in the log, and the manifest signs the head's. Where numbers gain on positions, they have jumped.

**Cost.** Jumps between the same two verdicts show as one, and one from before the extract's period shows too.

**Test.** `TestAnExtractSaysWhereTheNumbersJump`.
