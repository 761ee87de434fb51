# Checking again cleared impossible travel

**Found by** a reviewer (a model) by reading, and in each of three releases by a tester (a model). The last was the tester of verdicts and their figures.

**How it showed.** A subject that was refused for 300 km of travel was `confirmed` there within 2.5 s. It took a walk of CONFIRMED checks 9 km apart, or one CONFIRMED whose
position was stale, vague or missing. Before that, any check that passed could move a faked device by 10 km. A faked device could always average 2,400 km/h.

**Cause.** A challenge held one origin, so each verdict had to choose which place to forget. Every rule for that choice let some kind of check replace a place that it did not imply.

**Fix.** Rule 7 forgets a place only once another implies it, and keeps up to 12. [The design](../travel-from-every-place.md) has the options.

**Cost.** A subject with two keys that are proven far apart is now refused with both, where the earlier key went on passing. Each further origin adds about 110 bytes to a record, and 400 characters to a token, which the tenant stores.

**Tests.** `TestNoChainOfChecksPassesASubjectFasterThanTheLimit`, `TestASubjectWhoKeepsToTheLimitIsNeverDoubted`, `TestNoConfirmedCheckClearsTravel` and `TestAFakedDeviceCannotAverageMoreThanTheLimit`.

**Open.** A chain that needs a thirteenth origin forgets one, and can then pass somewhat out of that one's reach (`TestKnownAChainThatNeedsOverTwelveOriginsForgetsAPlace`).
The design says why no token of bounded size is exact, how far this goes, and what [erring towards doubt](../travel-from-every-place.md#erring-towards-doubt) cost honest subjects when it was tried.
