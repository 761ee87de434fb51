# A ring round Fiji became the rest of the Earth

**Found by** an independent tester (a model) of verdicts.

**How it showed.** An uncut ring with repeated points at 180° was accepted.

**Cause.** A repeated point passed for the side of a band.

**Fix.** Repeats are dropped first, and both sides must run the same way for at least 0.001°.

**Cost.** None seen: the sample files keep their hashes.

**Test.** `TestAStepAcrossTheCutIsNoBand`.
