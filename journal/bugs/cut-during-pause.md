# A cut during a coordinator's pause can void nothing there

**Found by** an independent tester (a model) who reviewed [the fix of unseen cuts](unseen-cut-counts.md). **Open.**

**How it shows.** All five verifiers report, and are cut off from both coordinators for 6 s while one of those is paused. If they return to that one before the other has settled its gap,
all count in a CONFIRMED there. The round trips are true, and 0.4.0 does the same.

**Cause.** The pause explains the lost beats, and the other coordinator has no finding yet, since the cut may be its own.

**Not fixed.** The paused coordinator could void whatever no peer vouches for. A pause of a sole coordinator would then void every open challenge, where it should cost only time.

**Test.** `lab/known/cut-during-pause.sh` is expected to fail.
