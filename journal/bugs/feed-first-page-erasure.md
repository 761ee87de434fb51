# A crash on the feed's first page lost erasures

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** The first run died once its page was stored. A subject was erased before the next run, and the reader was never told.

**Cause.** With no cursor, erasures began at the present.

**Fix.** They begin at the first. A fix in the command alone would have missed readers of the API.

**Cost.** A new reader gets erasures that match nothing.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
