# A short stall, or a deaf peer, hid a cut

**Found by** an independent tester (a model) who reviewed [the fix of unseen cuts](unseen-cut-counts.md). **Fixed.**

**How it showed.** All five verifiers report, and are cut off from both coordinators for 6 s. All still counted in a CONFIRMED if the coordinator stalled for 0.4 s near the cut's end,
or if the other coordinator had started while it could reach no verifier. The round trips were true.

**Cause.** Only the time since the last stall counted as running. And a peer that was ready vouched for every verifier, also for those that it did not hear.

**Fix.** Lost beats are also a gap if the coordinator ran for 3 s in all without one. A peer's answer ends with a new message, `Hearing`, which names the verifiers that it does not hear.

**Cost.** A coordinator that is cut off voids the passes of verifiers that no peer hears. The message passes only between coordinators, which are upgraded together.

**Test.** `TestAShortStallHidesNoLongCut`, and the case "the other gave it up before" in `gap_test.go`.
