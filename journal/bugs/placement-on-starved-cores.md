# The tests of the lead's placement fail on starved cores

**Found by** developers (models), beside other tests.

**How it shows.** With eight copies of the two tests on one core, a preferred replica did not get the lead within 30 s in any copy of the test of a far replica. One copy passes in 3 s, even under the race detector.

**Cause.** Each ping then waits 100 to 400 ms for the core. A leader is judged by its least round trips of the last 10 to 20 s, and a follower by its last two, [so that load and growing routes move nothing](../placement.md#flapping).
The wait is thus held only against followers, and outweighs the preference of 150 ms. Of 809 rankings the preferred replica was first in 18. In 235 it was not ranked, as when it has been silent for 200 ms.

**Not changed.** The lead stays where it is, and no verdict is lost. To judge all alike brings back a lead that moves whenever cores are short. The tests need pings that take well under 150 ms.

**The tests** now run in [fake time](../fake-time.md), where no ping waits for a core.

**Open.** `TestKnownAPreferredReplicaDoesNotGetTheLeadOnStarvedCores` delays every message, except for a moment in each 5 s. It showed a second cause: the leader takes that wait for its queue, and so has up to 120 ms taken off its cost.
With followers judged by their least round trips it still failed, and it passed once the queue was left out too.
