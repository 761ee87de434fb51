# 55 km/h was signed as impossible travel

**Found by** the tester of verdicts' claims (a model), on a cluster.

**How it showed.** A cached position, two hours old and 111 km away, gave `impossible_travel`. So did two fresh ones at 818 km/h.

**Cause.** Every place was timed by its challenge's issue, and a stale position was compared too.

**Fix.** Under rule 4 a position may be from any time between its date and the issue, since the device's clock may be wrong. A stale one is left out. A negative age is rounded away from zero. The rule is a bit among the challenge's extra terms, so records and packs keep their format, and a verdict with no travel and no date stays at rule 3.

**Cost.** It begins with cluster version 3, and `verify` of 0.6.0 cannot read such a verdict. A faked device gains up to 160 km by false dates, once in a chain of checks.

**Test.** `TestTravelGoesByTheDevicesDatesFromClusterVersion3` and `TestFalseDatesGiveTheirSlackOnlyOnce`.
