# A faked device clears travel that timing had shown to be impossible

**Found by** the tester of the core (a model), on a cluster.

**How it showed.** A bettor was CONFIRMED in Colorado, made a check with no reports and a device there, and was then CONFIRMED in Germany. The doubt showed once, and was gone 2 s later.

**Cause.** `narrows` lets a later device stand for an earlier timed circle, and a CONFIRMED overrules a device.

**Fix.** A check with no bound now gives no origin, which ends that case. From cluster version 3, after a slow check, the origin has the new device and the earlier timed circle, grown at the speed limit, for as long as that is the smaller one.

**Wrong guess.** The first draft did not say whose circle that was. A key that is held to one region could then have read a place in another. `timed_in` now names it.

**Cost.** A verdict with `travel` has one more byte, or 49 with `timed_in`.

**Test.** `TestAPositionThatTimingDoesNotBearOutIsNoOrigin` and `TestAFakedDeviceDoesNotStandInForEarlierTiming`.

**A bug of the fix,** found by a tester (a model). A device just beyond the earlier circle was dropped as contradicted, so a second try cleared a jump (`TestASecondTryClearsNoDoubtBesideEarlierTiming`).

**Twice the limit.** A faked device can still average twice the speed limit. With `scaleAfterPass` at 1 it could not, but `TestChecksThatPassCannotWalkTheOriginAway` then failed: after a flight the old origin stayed, and hid a jump of 600 km.
An ask that gets `outside_regions` has no verdict, and so leaves no origin. That gives a bettor nothing that not asking would.
