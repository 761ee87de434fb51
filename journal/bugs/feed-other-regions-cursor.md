# The feed takes the cursor of a key with other regions

**Found by** the tester of the clients (a model), on a cluster. A second regulator's key got none of its five verdicts, and `audit feed` exited with 0.

**Cause.** [A cursor named its tenant's feed](feed-foreign-cursor.md), and not the regions that it had been read for.

**Fix.** It names both.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
