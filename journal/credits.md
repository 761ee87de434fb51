# Credits from the leader: built, and not kept

The limiter of [onset.md](onset.md) stays. Commit e479e217 has the design below, untuned. Two small parts of it were kept.

## The problem

Admission infers overload from waits that come seconds later. It [collapses when the capacity falls](bugs/capacity-falls.md), [floods after a start in a rush](bugs/start-in-a-rush.md),
[refuses slow provers that would fit](bugs/unsubmitted-refusals.md), and [fails on 13 seeds of 100](bugs/admission-other-seeds.md). All four are still open.

## The design

| Part | What it did |
|---|---|
| One window, at the leader | It held the best recent rate times three delays and 30 ms. The rest of a backlog waited in queues of known length. Only an entry with nothing ahead of it could raise the delay, and the window drained now and then to send one |
| A budget with two states | What the ledger saved while its window was full was its capacity. That was handed out, less what would work the queue off in a second |
| Claims and grants | Every 50 ms a coordinator told its demand, reservations and backlog, and got a max-min share. A new leader started from the capacity in the first claim |
| Reservations | A tenant with over two seconds of its share unsubmitted was held to the known capacity. They were counted by the second, so a dropped challenge needed no release |
| A rehearsal | When reservations ran ahead of saves, the leader sent its followers padded pings at the reserved rate, to learn its links' capacity before the saves came |
| Verifiers | Each beat stated a capacity: exchanges over the busy share |
| A second link between replicas | It carried heartbeats and votes |
| Under cluster version 1 | Each coordinator ran the same window and budget by itself |

## Results

One developer (a model) made these runs, two or three at a time on four cores. The host was oversubscribed, with a load average of 170 to 260 when it was read, and the old and new runs were not taken in turn.
They show that the credits were not ready. They cannot rank the designs.

| Real processes | The limiter | Credits | Credits and the second link |
|---|---|---|---|
| Links fall from 1,000 saves a second to 200: p99, and new leaders | 14.9 s, 8; 25.4 s, 7; 14.0 s, 4 | 24.5 s, 8 | 32.9 s, 7, and 897 challenges with no verdict |
| From 3,000 to 600: slow seconds of 50, and elections | 41, 5 | 50, 14 | Not run |
| A rush of slow provers: challenges with no verdict, and new leaders | 12,632, 8; 11,048, 2 | 449, 9 | Not run |
| Five replicas, a stall and a rush: verdicts in the median second, and elections | 155, 0 | 0, 5 | 0, 5 |
| Syncs of 300 ms at 60 a second: refused, and new leaders | 38%, 2 | 15%, 1 | Not run |

In the simulation, on one seed, the credits passed every test of verifiers. They refused nothing of a rise from 5,000 to 60,000 a second through a change of leader, nor of a sudden 18,000 slow provers a second, of which the limiter admits 59%.
Thirteen tests still failed. A route that grew by 110 ms at each hop had 4% refused, and the fallback for version 1 caused 25 elections.

## Why it failed

**The wrong guess was that an entry with nothing ahead of it measures the delay.** It measures any pause that it meets too. A log of the leader's window showed this twice:

- With five replicas, one such entry took 390 ms, around the stall, and a later one 629 ms. The window grew from 50 kB to 1 MB, on a link of 1 MB a second that carries each byte twice.
- After the links fell, a new leader measured 96 ms and then 449 ms, on a route of 2 ms. Its window went from 99 to 370 kB.

The error then keeps itself alive. The delay falls only to the time that later entries take, and they wait in the queue that the window has made. The window drained only for answers later than twice the delay, and at most once in twelve delays.
A round lasted one delay and the budget tolerated three, so it also began to refuse five seconds late.

By reading, and not traced: the window covers only what a majority has yet to write. Entries for a follower that is behind, look-ups and replies to repeats share the link and are outside it.

The second link did not end the elections. Its packets wait in the same full buffer, and placement also moves the lead away from a leader whose link is full.

## What to try next

- Raise the delay only when two measurements in a row agree, and measure again soon after any rise.
- Take back a growth of the window that brought no more throughput.
- Count look-ups and catching up in the window.
- Try the rehearsal with the present limiter, as its bound on unsubmitted challenges. It is the only idea so far that tells a ledger with room from one without before slow provers submit. In the simulation it read a quarter too high.

## What was kept

| Change | Gain by itself, in fake time |
|---|---|
| Tenants take turns in a coordinator's outbox | Behind 5,000 saves of another tenant, a save waited for 387 of them, where it was last in line |
| The sync of a coordinator's mark comes after the save has left the window and the meter | A sync of 900 ms is no longer read as the ledger's wait. The verdict still waits for it |

The first needed a guard. The limiter goes by the least wait, so a save that overtook a backlog would hide it. A request is now metered from the oldest save that it passed.

The second has a cost. A save whose mark is not on disk by its request's deadline now fails with the rest of that request, where a younger one was sent again. Its caller gets retry-later.
