# A beat that had waited in a buffer vouched for a frozen verifier

**Found by** an independent tester (a model) of verdicts, and one of the clients' record (`frozen-behind-a-stall`).

**How it showed.** After a coordinator's stall or a cut of its link, CONFIRMED rested on verifiers that had been frozen or dead for up to 20 s.

**Cause.** A beat was dated when it was read.

**Fix.** A call's round is the time at which it was sent, and a report counts only if its verifier answers a call from after the submission.

**Cost.** See [the roll call](../roll-call.md).

**Test.** `TestABeatThatLayInABufferIsNoSignOfLife`.
