# A new worker, or another coordinator, passed by a coordinator's wait for marks

**Found by** an independent tester (a model) of clients' records, by reading. A developer (a model) showed both on a cluster.

**How it showed.** A coordinator was frozen while another returned a verdict. That one and the verifiers died, and the replicas' machines were put back. The first rightly waited for a witness.
But if its worker was started again, that served the old log. So did a third coordinator that started then.

**Cause.** A worker waited only after an absence of its own. And any coordinator that had once heard a witness counted as one.

**Fix.** A worker begins by waiting for its coordinator's marks. A coordinator that is absent ends its answer to another with an empty note, and is then no witness. Release 0.5.0 ignores that note, and sends none.

**Cost.** A worker starts up to 200 ms later. If all verifiers are dead and most replicas restart, a coordinator that restarts too needs `--without-witness`, though another kept running.

**Tests.** `TestANewWorkerWaitsForMarksWithItsCoordinator` and `TestACoordinatorThatMayHaveMissedVerdictsIsNoWitness`.
