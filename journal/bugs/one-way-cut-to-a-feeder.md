# A cut at a feeder pauses saves while another replica is returning

- **Found by** a tester (a model), in a simulation of [lasting faults](../lasting-faults.md). **Open.** It costs time, and loses nothing. The commit before the streams has it too.
- **Shows:** with three replicas, b returns, and then the leader's messages stop reaching c. Nothing commits for 51 to 90 ticks. With two cuts and a long backlog it was 152.
- **Cause:** c's greetings still arrive, so it is not silent. It has all that is committed, so it is not late. And b, which was late of late, is fed by c and gets no branch of its own. Only `watchFed` ends that, after `slowTicks`.
- **Not tried:** counting only answers as signs of life, or sending directly to all once no save has committed for `lagTicks`. The second would need a measurement on a thin link.
- **Test:** `TestKnownACutToAFeederPausesSavesSoonAfterAnotherReplicasReturn`. The pause is 60 ticks if the cut comes within 0.5 s of the return, and none after 2.5 s.
