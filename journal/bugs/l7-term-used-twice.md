# A term was used twice, and the runbook for a fork kept the wrong side

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Every replica was put back to before an election, and used its term again. When two newer disks returned, Raft took their entries for the leader's. The one right replica then differed from most.

**Cause.** After a start of most replicas, terms went on from the highest that any remembered. Only applied entries were compared by content.

**Fix.** Such a start leaps 32 to 255 terms, by the clock. A first fix leapt further than a proof's ticket, as a tester (a model) saw by reading, so a ticket now goes 1,024 terms ahead. Replicas also compare the content of their last entries, and keep apart if that differs.

**Cost.** A history has terms for about 20,000 such starts, or 3,000 tickets. After that there are no leaps or proofs until a force or a restore. Two logs that use a term twice and end in the same empty entry would still pass for one.

**Test.** `TestNoTermIsUsedAgainAfterEveryMachineIsPutBack`, and `TestLogsThatEndInOtherEntriesOfOneTermNeverMeet`.
