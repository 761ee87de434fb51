# Asks are refused while TCP opens its window on a route that has grown

**Partly fixed.** [The entry on the aim](../hopeful-aim.md#a-route-that-grows) has how it was found.

**Cause.** Only a leap of up to 400 ms, in one step, was taken for a longer route. A save now crosses the route twice, so its wait rose to 220 ms and then to 440. The clients' windows took that for a full link and shrank, and the leader refused for their backlog.
A route that leaps to 1.2 s had most asks refused for about 20 s, for the same reasons.

**Fix.** [The leader judges a leap by the round trips](../slack.md), in any number of steps and up to 1.5 s, and the windows take its word.

| `stress/route-grows`, 6,000 a second, on a crowded machine | Refused | The longest p90 |
|---|---|---|
| Before | 11,106 | 5 s |
| A leap in one step only | 5,574, 24,254 and 38,019 | 2.7 to 5.1 s |
| In any steps | 298 and 1,343 | 1.3 s |

**Still open.** The script allows no refusal. In the one run that was traced, a coordinator's oldest saves had waited 1.8 s while TCP opened, and its own limit refused as `backlog`.
In the simulation, a TCP window that takes a second to double has 900 to 1,300 of 54,000 asks refused, on five of the first twelve seeds.
On a route that leaps to 1.2 s, the first checks wait for 2.3 s.

**Test.** `TestFewAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown` and `TestARouteThatGrowsToOverASecondRefusesFewAsks`. `TestKnownARouteThatGrowsToOverASecondQueuesAtFirst` and `TestKnownAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown` are expected to fail.
