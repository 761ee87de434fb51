# Two drains or removals at once passed the test of safety

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A region was left unsurrounded, and a ledger with one replica.

**Cause.** Each was weighed outside its change, and `retire` drained with force.

**Fix.** Each is weighed inside a change that depends on one shared entry. A replica whose removal has begun counts for nothing. The replacement of a working replica is weighed too.

**Cost.** Such changes run one at a time.

**Test.** `TestOfTwoStopsAtOnceThatAreSafeOnlyAloneOneIsRefused`.
