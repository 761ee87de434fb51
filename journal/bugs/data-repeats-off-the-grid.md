# `data commit` takes data that is nearly all repeats

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** 200 copies of 100,001 bytes are committed with no note. Copies of 100,096 bytes are refused.

**Cause.** `variety.add` hashes only aligned blocks.

**Fix.** A rolling hash picks runs of 256 bytes by their content, so copies are picked at any offset. The greater of the two shares counts.

**Cost.** One more pass over each byte. A commit that an earlier release left unfinished starts again.

**Tests.** `TestRepeatsAreCountedAtAnyOffset` and `TestTheShareOfRepeatsOffTheGridIsMeasured`.
