# The only coordinator that can confirm anybody is called safe to stop

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** The other is cut from two verifiers of five, or reaches only a replica in the zone that is to stop. `status` exits with 0, and after the stop nobody is confirmed.

**Cause.** `coordinatorHarm` wanted only another ready coordinator. `withOthers` compared that one's view before with its own view after, and not with what the stopped one serves. Peers did not say which replicas they reach.

**Fix.** Each region that a coordinator which goes can serve must be served by one that stays. A coordinator that reaches only replicas which stop counts as going.
The table, the zones, `status NAME`, `apply` and removals share that test. `status NAME` and `apply` also compare confirmed shares.

**Cost.** Coordinators tell each other which replicas they do not reach. One of 0.5.0 does not, and is taken to reach all.

**Test.** `TestTheOnlyCoordinatorThatHearsEnoughVerifiersIsNotSafeToStop` in `internal/node`, and `TestACoordinatorCarriesOnOnlyWithAReplicaThatItReaches` in `internal/worker/admin`.
