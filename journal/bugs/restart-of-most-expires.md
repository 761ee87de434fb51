# Open challenges expired though one replica and the coordinators ran

**A known cost** since release 0.8.0, when [the proof was deleted](../committed-is-final.md). Open challenges expire whenever most replicas restart together, as `TestRandomRestartsOfAllButOneVoterExpireOpenChallenges` shows. The rest describes release 0.7.0.

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** Four of five replicas were restarted under light load on busy cores, and a new epoch often began.

**Cause.** Three paths ended the epoch too soon. A replica that a proof had vouched for doubted its log in a later round. A round gave up at a mark from a leader that had just been elected.
And a proof had one second in all, so one slow replica gave up a round trip from its end. The first two were found by reading, and the third by the test that was written for them.

**Fix.** The first two paths are gone, and the second now counts from the last promise that moved the proof on. A coordinator that is silent for that long still ends the epoch.

**Cost.** A real rollback is doubted up to a second after the last promise.

**Tests.** `TestAProvenReplicaDoubtsNothingInALaterRound` and `TestRandomRestartsOfAllButOneVoterKeepOpenChallenges`.
