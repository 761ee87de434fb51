# Asks are refused while TCP opens its window on a route that has grown

**Open.** [The entry on the aim](../hopeful-aim.md#a-route-that-grows) has how it was found, and what cured most of it.

**Cause,** traced in admission's simulation. The wait rises in steps, from 4 ms to 71, 138 and 205, and only a leap from a calm wait is excused. The coordinators' own banks excuse none.
So the floor stays at 4 ms. If TCP then needs about two seconds to carry the load, those banks find a standing queue and refuse, while the leader sets no limit. The one real run with refusals also had no limit from the leader.

**What might fix it.** With the excuse given to every bank, and for a rise in steps, the test refused nothing. The first alone changed nothing. What both would cost in a real fall was not measured.

**Test.** `TestKnownAsksAreRefusedWhileTCPOpensOnARouteThatHasGrown` is expected to fail.
