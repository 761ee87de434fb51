# Travel from every earlier place

`impossible_travel` was patched in three releases, and [each time](bugs/checks-that-pass-walk-the-origin.md) a tester found another chain of checks that cleared it.
All the patches chose better which single origin to keep. No choice can work: after a flight, the old place stops a walk onwards, and only the new one stops a jump back.

The rule is now that a check is compared with every earlier check of its chain. The question was how a token of bounded size can do that.

| Option | Result |
|---|---|
| One origin, which a CONFIRMED replaces only if it narrows it (the tester's cure) | Not built. It closes the script, and leaves 2,400 km/h and the jump back |
| One point that follows the subject at the limit | Not built. It bounds the cheater exactly, but with vague positions it need not be where the subject is, so it refuses honest ones |
| The least circle around the overlap | Not built. It drifts by the square root of the number of checks |
| Every place that no other implies, and the newest few when there are too many | Not built. A cheater fills the list, and then walks round the edge of its reach |
| Only the place that is tightest towards each of some fixed landmarks | Not built. It is bounded, but a plain walk at 1.1 times the limit passes between two landmarks' directions |
| **Every place that no other implies, and by landmarks when there are over 12** | Exact up to 12, and bounded beyond. It never refuses a subject whose places are true, since it only ever keeps real places |

## Why it is not exact

The overlap of n circles can have n arcs, so no token of bounded size holds it. A rule must then either allow somewhat more or refuse some honest subjects, and this one allows more.
Distance from a landmark changes no faster than the subject moves, so keeping the tightest place for each bounds every chain. With an icosahedron's 12 corners, on 30,000 random journeys of each length:

| Length, km | 100 | 2,000 | 5,000 | 10,000 | 20,000 |
|---|---|---|---|---|---|
| Least share that leads away from some corner | 0.87 | 0.87 | 0.86 | 0.82 | 0.59 |

So the worst case is about 1,420 km/h within a continent. It is a bound, and no chain that reaches it is known: a straight walk at 1.02 times the limit is refused on each of 32 bearings.
More landmarks would tighten it, but 12 origins already take about 5 kB of an ask's 16.

## Erring towards doubt

The other way was tried later. In place of leaving an origin out, it shrinks the one that needs least to imply another, and drops that other. No chain then beats the limit, and the ring of 13 that shows the bug lets nobody out.
But it doubts subjects whose every place is true. Each row has 90 honest chains of 200 checks, at 0, 100 and 900 km/h. A vague position is drawn afresh at each check.

| Honest checks | Seconds apart, at most | Chains doubted, leaving out | Shrinking | Checks doubted, shrinking |
|---|---|---|---|---|
| Of every kind, as in the property test | 1 or 19 | 0 | 0 | 0 |
| Timing alone, 600 to 900 km wide | 1 or 19 | 0 | 0 | 0 |
| A device within its 300 km | 19 | 0 | 75 | 5% |
| The same | 1 | 0 | 89 | 21% |
| A device near the edge of its 300 km | 19 | 0 | 90 | 15% |
| The same | 1 | 0 | 90 | 51% |

The first kind hardly ever needs a thirteenth origin, and timing has room to spare. A subject that stands still in the middle of the ring is refused for 353 s. Forbidding a radius below zero changed little.
A cleverer merge would doubt fewer, but some: whatever it cuts from the overlap is a place where an honest subject can be, with the same chain. The verdict would also sign a circle that no check had found. So it was not kept.

## What it costs

A subject at home with a true position has one origin, since its device's circle implies all earlier timing. The property test's cheater fills the list in 214 chains of 300, where I had guessed at under half.

A refused check's timed circle is always kept now. Before, it was kept only against a device. Its device's circle is not, so that one wild fix does not lock a subject out of the place where it was.
