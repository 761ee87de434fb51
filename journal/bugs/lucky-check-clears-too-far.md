# One lucky check clears `too_far` (open)

**Found by** the tester who played a sportsbook's first days (a model), at 0.8.0.

**How it shows.** A link that passed 11 of 60 plain checks had 99 of 100 wagers taken through a `Session`.

**Cause.** A refused wager checks again, the timer's checks are patient, and each verdict stands by itself. The one that passes is true: it proves the key within the limit. But the limit was chosen for one plain check.

**What was tried.** [A memory of refusals](../checking-again.md#the-distance), in a model. At the same cost to the honest it refuses at most 6 points more, and a cheater escapes it by leaving bad checks unfinished.
A limit from patient checks does more: 84% of VPN users on cable from 150 to 700 km are refused however often they try, against 45%. The guide now advises that, and gives the shares against a cheater who keeps trying.

**Why no rule closes it.** The check that passes shows the link's least delay, and that meets the limit. An honest bettor on a line with the same least delay and the same jitter sends the same round trips, in the same order.
So a rule that refuses the one refuses the other, with or without a memory, and is a lower limit by another name. Counting unfinished challenges does not part them, since a cheater who finishes every check is that honest bettor.

**Test.** `TestKnownOneLuckyCheckClearsTooFar`.
