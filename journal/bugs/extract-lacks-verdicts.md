# `verify` passed an extract that lacked verdicts

**Found by** a second reader (a model), and shown on a cluster by a tester (a model).

**Cause.** Whoever took a verdict out could take the manifest out too. The file then looked like one of 0.5.1, which passed unless `--complete` was given.

**Fix.** An extract needs its manifest by default, and must reach the end of its period. `--allow-incomplete` checks only the verdicts that it has.

**Cost.** Extracts from cluster version 1, and those of named challenges, need that flag.

**Test.** `TestAnExtractCannotBePassedOffAsAnEarlierReleases`, with a planted bug.

**Open.** An extract with no `--to` still passes if its maker ended it early. Offline it cannot be told from an honest one that was made at that time, which `verify` prints. A fix needs the auditor to say up to when it must reach.
`TestKnownAnExtractThatItsMakerEndedEarlyPasses` shows it.
