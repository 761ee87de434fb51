# Asks are refused while TCP opens its window on a route that has grown

**Open.** [The entry on the aim](../hopeful-aim.md#a-route-that-grows) has how it was found, and what cured most of it.

**Cause,** traced in admission's simulation. The wait rises in steps, from 4 ms to 71, 138 and 205, and only a leap from a calm wait is excused. The coordinators' own banks excuse none.
So the floor stays at 4 ms. If TCP then needs about two seconds to carry the load, those banks find a standing queue and refuse, while the leader sets no limit. The one real run with refusals also had no limit from the leader.

**What might fix it.** With the excuse given to every bank, and for a rise in steps, the test refused nothing. The first alone changed nothing. What both would cost in a real fall was not measured.

**Test.** `TestKnownAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown` is expected to fail.

## A route of over a second

[On real processes](ceiling-takes-delay-for-a-queue.md#on-real-processes) a route that leaps to 1.2 s has most asks refused for about 20 s. The simulation shows that on a link with no limit, and the cause was traced in neither.
In the first 16 s it admits 19%, and a check waits for 9 s. Without the window's ceiling that is 44% and 5 s. A route of 0.3 s refuses nothing.
`TestKnownARouteThatGrowsToOverASecondRefusesMostAsks` is expected to fail.
