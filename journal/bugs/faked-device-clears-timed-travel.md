# A faked device clears travel that timing had shown to be impossible

**Found by** the tester of the core (a model), on a cluster.

**How it showed.** A bettor was CONFIRMED in Colorado, made a check with no reports and a device there, and was then CONFIRMED in Germany. The doubt showed once, and was gone 2 s later.

**Cause.** `narrows` lets a later device stand for an earlier timed circle, and a CONFIRMED overrules a device.

**Fix.** A check with no bound now gives no origin, which ends that case. **Open:** a slow check in the middle still does it. To let only timing replace timing would keep a fibre's origin for hours on a phone, and hide the device's jumps meanwhile, on which `near` rests. An origin needs two places from two verdicts, which is a new format.

**Cost.** The verdicts that lose the doubt are `confirmed` with it or without.

**Test.** `TestAPositionThatTimingDoesNotBearOutIsNoOrigin`, and for the open part `TestKnownAFakedDeviceStandsInForEarlierTiming`.
