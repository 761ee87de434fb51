# The repair after wrong clocks changed days that had been signed

**Found by** `TestNothingThatIsSignedChanges`, in 3 of its 12 seeds. The repair's developer (a model) took wrong clocks out of the test at cluster version 3, and a reviewer (a model) noticed.

**How it showed.** Clocks leap ahead before cluster version 2, a statement is signed, and they are put right. After `upgrade finish`, the same day has other figures, and a statement that ends now ends before the earlier one.

**Cause.** [The rewinding](clock-step-before-finish-blinds-fleet.md) deleted every day that the clocks had leapt over, whichever release had counted it.

**Fix.** Time that 0.6.0 or a later release has counted is never counted again. The servers' states are still brought back to the present.

**Cost.** If clocks leapt under such a release before its `upgrade finish`, statements have an outage up to the wrong date, and count nothing until then.

**Open.** Days that 0.5.1 leapt over are still counted again, so a statement that it signed under the wrong date differs from a later one. That statement is false: it has an outage in days that had not come.
Release 0.5.1 kept no record of what it signed. To agree with a statement that may not exist, every such cluster would have to go on signing that outage, for a year after a leap of a year.

**Tests.** `TestNothingThatIsSignedChanges` has wrong clocks at both versions again, and passed once with 80 seeds. `TestADayThatWasSignedWhileClocksWereAheadStaysThroughTheUpgrade` has the plain case.
`TestKnownADayThatAnEarlierReleaseSignedWhileClocksWereAheadIsCountedAgain` is expected to fail.
