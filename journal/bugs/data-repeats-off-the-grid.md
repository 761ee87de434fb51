# `data commit` takes data that is nearly all repeats

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** 200 copies of 100,001 bytes are committed with no note. Copies of 100,096 bytes are refused.

**Cause.** `variety.add` hashes only aligned blocks.

**Open.** No fix has been tried. Windows chosen by a rolling hash would find copies at any offset.

**Test.** `TestKnownRepeatsOffTheGridAreNotCounted`, which is expected to fail.
