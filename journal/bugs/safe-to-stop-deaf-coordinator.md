# The only coordinator that can confirm anybody is called safe to stop

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** The other is cut from two verifiers of five, or reaches only a replica in the zone that is to stop. `status` exits with 0, and after the stop nobody is confirmed.

**Cause.** `coordinatorHarm` wants only another ready coordinator. `withOthers` compares that one's view before with its own view after, and not with what the stopped one serves. Peers do not say which replicas they reach.

**Test.** `lab/known/safe-to-stop-deaf-coordinator.sh` is expected to fail.
