# A faked device could move by 10 km with each check

**Found by** a reviewer (a model), by reading.

**How it showed.** Steps within the slack for time, or within a poor stated accuracy, never added up to `impossible_travel`.

**Cause.** A check that passed always became the origin.

**Fix.** It does so only if its place says about as much as the origin does. [The options](../rechecks-and-travel.md#checks-that-pass) are in the design's notes.

**Cost.** A faked device can still average twice the limit.

**Test.** `TestChecksThatPassCannotWalkTheOriginAway` and `TestAnHonestTravellerIsNeverDoubted`.

What is left shows in `TestKnownAFakedDeviceCanAverageNearlyTwiceTheLimit`.
