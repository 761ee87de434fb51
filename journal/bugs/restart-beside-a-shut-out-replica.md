# A restart beside a shut-out replica stopped the ledger, and no force helped

**Found by** an independent tester (a model) of marks and forces. The seeded simulation of forces found it too.

**How it showed.** After a force the absent replica returned, and was shut out. Then all three restarted. The two good ones said that they were shut out as well, even after the third was stopped, and `replica force` found nobody waiting.

**Cause.** Any recovering replica with a conflicting peer called itself excluded, which keeps coordinators and forces away. It also went on waiting for that peer's answer, which could never come.

**Fix.** A peer whose log is of a history that this one has replaced holds nothing of the ledger. Its refusal now counts as the answer of an empty replica, so the others resume with no help. In any other conflict a replica is excluded only if the peer's history is later, or no majority with whole logs is on its own side.

**Tests.** `TestAMajorityRestartsBesideAReplicaThatIsShutOut` and `TestAReplicaThatIsShutOutCountsAsALostDisk`.
