# A force of a working ledger set verdicts aside, at once or much later

**Found by** a reviewer (a model), by reading, and on a cluster by an independent tester (a model) with a record of clients' requests.

**How it showed.** One replica of three restarted while it was cut off from the leader, and said that it was waiting. `replica force --accept-loss` went ahead, and the other two went on in the old history. When the leader died, at once or ten seconds later, verdicts that it had returned were set aside. The tester's script showed that in four runs of four.

**Cause.** The command asked only whether some replica was waiting. The forced term reached the follower at the next election, and from then on it refused coordinators' marks.

**Fix.** Each replica's status says whether it has a leader, and the command refuses while any does. A first fix made a linearizable read instead, which missed a leader that is out of the operator's reach.

**Cost.** A force waits for a leader that has just lost its majority to lapse, and a refusal takes 6 s. The status has one more optional field, which a follower of 0.5.0 leaves out. The guard was only in the command, until [the replicas took it over](k8-force-beside-a-leader.md).

**Test.** `TestOnlyALedgerThatHasStoppedIsForced`, and the tester's script on a cluster.
