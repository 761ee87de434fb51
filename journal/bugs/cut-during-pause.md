# A cut during a coordinator's pause voided nothing there

**Found by** an independent tester (a model) who reviewed [the fix of unseen cuts](unseen-cut-counts.md).

**How it showed.** All five verifiers report, and are cut off from both coordinators for 6 s while one of those is paused. If they return to that one before the other has settled its gap,
all count in a CONFIRMED there. The round trips are true, and 0.4.0 does the same.

**Cause.** The pause explains the lost beats, and the other coordinator has no finding yet, since the cut may be its own.

**Options.** The paused coordinator could void whatever no peer vouches for. A pause of a sole coordinator, or of a machine that has them all, would then void every open challenge, where it should cost only time.

**Fix.** A coordinator that is still in a grace period tells one that asks which verifiers it has gone without while it ran. The asker, which lost their beats too, then counts them as cut off,
unless a third heard them throughout. The message is the one that a ready coordinator already sent, for a time of zero, so 0.5.0 ignores it.

**Cost.** If one coordinator is paused while the only other is cut off from the verifiers, open challenges end INCONCLUSIVE. If no coordinator that ran can be asked, nobody knows of the cut.

**Test.** `TestAStallHidesNoCutThatAnotherCoordinatorRanThrough`, and the tester's script on a cluster.
