# Verifiers that changed sides within a second vouched for two ledgers

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). A copy of a replica with only a bare majority never takes part, whatever the coordinators say. The test is `TestATwinDoesNotServeBesideACopyOfACoordinator`. The rest describes release 0.7.0.

**Found by** the developer (a model) of [the binding proof](../binding-proof.md), by reasoning. It was not played on a cluster.

**How it would show.** A replica and a coordinator both run twice, in a partition. One run of the coordinator promises with most verifiers in reach. They then change sides, and the other run starts on their word. Both return verdicts.

**Cause.** Each run read the verifiers' marks before it served, but left its own with them only up to a second afterwards.

**Fix.** After a promise beside an absent replica, a coordinator serves only once most verifiers have a mark from after it. One that started on the verifiers' word does so once half have its first mark.
The two sets overlap, and a verifier begins each stream with its notes. So the later run has read the other's mark, which its own ledger lacks.

**Cost.** One more roll call in each case. A coordinator that loses most verifiers just after its promise waits for them.

**Open.** A copy whose witness is another coordinator waits for no verifier, or no coordinator could start while most are down. And a verifier writes its notes to disk only once a second.

**Cures that were tried on paper,** by a second developer (a model).

- The copy waits until its witness's note has a mark at or past its own first one. But a note has the latest mark that its writer has heard of. A witness that has already promised can get the copy's mark from one verifier and hand it back. Two copied coordinators can also vouch for each other. It would take a new kind of note, with only the writer's own mark, from a coordinator that serves.
- The coordinator waits for the verifiers' next write, and calls again. That adds 1 to 5 s to each restart beside a dead replica, and proves nothing of a verifier whose disk has failed, since that one goes on answering. It would take an answer that says what is on disk, which is [a part of the cure for copied majorities](k4-copied-majority.md).

**Tests.** `TestKnownAStartOnAnotherCoordinatorsWordLeavesItsMarkWithNoWitness` and `TestKnownACopyOfACoordinatorServesTheOriginalsWhileItPromisesToATwin` are expected to fail. None restarts a verifier. The fix has `TestAfterAProofACoordinatorServesOnlyOnceMostVerifiersHaveItsMark` and `TestAStartWaitsUntilHalfOfTheVerifiersHaveItsMark`.
