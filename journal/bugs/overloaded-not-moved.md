# The Go client's reads and changes never left an overloaded coordinator

**Found by** an independent tester (a model) of the clients.

**How it showed.** Just after one coordinator was cut from the ledger, up to half of twelve reads failed with its `overloaded`, though the other was well.

**Cause.** Only the calls of checks went on to another coordinator after that refusal.

**Fix.** Every call does. A change keeps its `Idempotency-Key`, as it does after `unavailable`.

**Cost.** A tenant that has used its share of one coordinator also tries the others.

**Test.** `TestAReadOrAChangeLeavesACoordinatorThatAloneIsOverloaded`.
