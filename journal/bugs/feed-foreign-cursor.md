# The feed took another log's cursor, and skipped verdicts

**Found by** a reviewer (a model), by reading, and the tester of the libraries (a model), on a cluster.

**How it showed.** The documented command ran for two tenants in one folder. The second got 3 of its 15 verdicts, and exited with 0.

**Cause.** A cursor was two numbers, and was compared with nothing.

**Fix.** One from beyond the log's head and floor is refused. From cluster version 3 a cursor also has a number that stands for the tenant's salt.

**Cost.** Each page reads the log's head. A clone's cursor passes if the real log has jumped further since.

**Test.** `TestTheFeedRefusesACursorFromBeyondItsLog` and `TestARegulatorFollowsItsOwnRegionAndNoOther`.
