# Verifiers that changed sides within a second vouched for two ledgers

**Found by** the developer (a model) of [the binding proof](../binding-proof.md), by reasoning. It was not played on a cluster.

**How it would show.** A replica and a coordinator both run twice, in a partition. One run of the coordinator promises with most verifiers in reach. They then change sides, and the other run starts on their word. Both return verdicts.

**Cause.** Each run read the verifiers' marks before it served, but left its own with them only up to a second afterwards.

**Fix.** After a promise beside an absent replica, a coordinator serves only once most verifiers have a mark from after it. One that started on the verifiers' word does so once half have its first mark.
The two sets overlap, and a verifier begins each stream with its notes. So the later run has read the other's mark, which its own ledger lacks.

**Cost.** One more roll call in each case. A coordinator that loses most verifiers just after its promise waits for them.

**Open.** A copy whose witness is another coordinator waits for no verifier, or no coordinator could start while most are down. And a verifier writes its notes to disk only once a second.

**Tests.** `TestAfterAProofACoordinatorServesOnlyOnceMostVerifiersHaveItsMark` and `TestAStartWaitsUntilHalfOfTheVerifiersHaveItsMark`.
