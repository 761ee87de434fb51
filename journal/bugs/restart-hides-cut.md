# Restarting a coordinator hides a cut of all verifiers

**Found by** an independent tester (a model) of the core.

**How it showed.** All verifiers are cut off from both coordinators for 5 s, and one coordinator restarts as the cut heals. It answers a challenge from before the cut with CONFIRMED, while its peer discards every report of a twin challenge. The round trips are true, so no cheater gains.

**Cause.** While all verifiers are silent, the peer is in its grace period, and lists them only as `Unheard`. `Learn` in the roster throws that away, and a starting coordinator has no earlier beat by which to see a gap. The peer's findings come after the verifiers' streams have begun.

**Fix.** The time before a start is a gap in each verifier's beats, like that of a stall. So the first grace period ends with the same question to the other coordinators.
A verifier is lost until its first beat if one of them has gone without it, and no other heard it throughout. A coordinator that started in the cut names those that it has never heard.

**Cost.** A start takes a round trip longer, or 1 s if another coordinator is frozen. If the only other coordinator is itself cut off, a restart voids the open challenges, though the verifiers may be well.

**Test.** `TestAStartHidesNoCutThatAnotherCoordinatorRanThrough`. The tester's case showed the bug on a cluster before the fix, and not after.
