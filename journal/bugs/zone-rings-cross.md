# Where a zone's rings crossed, a bettor was clear

**Found by** the tester of timing and false passes (a model), on a cluster. The design's notes had admitted it.

**How it showed.** 384 km² deep inside a zone were `device_clear`.

**Cause.** The repair left out the area in doubt, which is the safe side only for a border.

**Fix.** For zones it takes that area in.

**Cost.** Such a file has another hash, and stored zones change only when it is uploaded again.

**Test.** `TestAnAreaInDoubtIsInsideItsZone`.
