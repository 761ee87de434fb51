# Credits from the leader

The second design was in use until [a counted queue](counted-queue.md) replaced its bank. Commit 10015333 has the limiter of [onset.md](onset.md) that it replaced, and e479e217 the first design.
One developer (a model) built each.

## The problem

Each coordinator inferred overload by itself, from waits that come seconds later. That [flooded the ledger after a start in a rush](bugs/start-in-a-rush.md), which is fixed.
Three cases are still open: [a fall in the capacity](bugs/capacity-falls.md), [slow provers that would fit](bugs/unsubmitted-refusals.md) and [other seeds](bugs/admission-other-seeds.md).

## The second design

The first fell because a window at the leader needed to know the route's delay. The second has no such window. It moves only the decision to the leader, and leaves saves to the clients' windows.

| Part | What it does |
|---|---|
| Claims and grants | Every 50 ms a coordinator tells its demand, rates and wait, and gets a max-min share. An idle one claims too, so it has a grant before its first ask |
| A bank with three phases | Open, draining and probing. Only a queue that refusing removed lowers the capacity, and only a wait that stayed raises the floor |
| A new leader | It starts from the capacity, the floor and the limit in the first claim |
| One bad route | The bank goes by the wait of the quickest two fifths of the load. A coordinator that waits far longer follows its own bank, as all do under cluster version 1 |
| Modest tenants | They are spared the cut that works off another's queue |
| Cores | The same bank, with one user |
| Verifiers | No search: each coordinator scales its load to the capacity that the beats state |
| Reservations | As before, counted by the second at each coordinator. A hedged ask's loser is released within 2 s of its second's last submission, with no message |

The bank has 20 changing fields, a coordinator's claim 7 more and a verifier's budget 8. The limiter had about 45 in one type.

### Results

Real processes, on a shared host whose load average was 45 to 270. Except for the drill, each cell is one run, and the two builds also differ by other work of that day.

| | The limiter | Credits |
|---|---|---|
| The drill `rush` | Failed 1 in 8 to 1 in 2 | Passed 6 of 6 in a row. Worst second 457 to 544 verdicts, p99 138 to 258 ms |
| `thin-ledger` at a quarter, on 29 Mbit/s: verdicts a second, and p99 of a submission | 717, 199 ms | 701, 136 ms |
| `stampede` at a twentieth, on that link, with six coordinators and one region | 708, 1,365 ms. Worst second 417 | 650, 253 ms. Worst second 535 |
| `long-links` at a quarter: asks refused, of 66,718 | 0 | 3, for a verifier |
| Links fall from 1,000 saves a second to 200: p99, and new leaders | 15.5 s, 4 | 18.6 s, 3. An earlier build: 18.8 s, 8 |
| A rush of slow provers: challenges with no verdict, and new leaders | 12,632, 8; 11,048, 2, on an earlier day | 10,816, 3 |

After that run of `long-links`, a verifier that beats seldom was given one beat's grace. `overload` was played only in the simulation, where both pass.
There a herd at a fifth of its size has no refusal, through a change of leader and a stall of the cores. It was not played on real processes.

### What failed on the way

| Guess | What happened |
|---|---|
| Fewer look-ups and a longer wait for replies would cure the drill with the old limiter | It failed 2 of 2. A repeat's reply was to be left out if it was equal, and almost none is: each record has a random tag. Replies now leave out equal ends. That was not measured alone |
| Asks over arrivals gives the asks for each save | A bug made saves fail and return, the ratio fell to 0.2, and the budget followed it. For the ledger it is now at least 1 |
| A leader that wakes hears of the stall in the first claims | It first reads old ones from its sockets, and stayed open for 2 s, which failed the drill. Claims now weigh by demand, and a coordinator keeps its own limit for 400 ms after a stall |
| A drain may learn the capacity as it goes | When a route grew in a rush, it learned its own cut: 2,500 of 4,700 |
| While the ledger is full, the client's window can be bounded by the route (commit 6fbc9733) | The fall to 200 had a p99 of 13.4 s, and 6 s without verdicts in place of 11 to 16. But a route that grew in a rush then halved the simulation's verdicts for seconds. Not kept |

### What is left

Heartbeats still queue behind saves. After a fall, the first election comes within 0.4 s, long before any refusal can help. In the run with a bounded window, 8 kB of saves were then open for 2 s,
so the queue is between the replicas: probably entries that a new leader sends again, and a follower that catches up. Bound those next. The rehearsal below is still the only idea for slow provers.

### Three limits restored

[A second reader](review-rest-and-credits.md) found three tests weaker than at 10015333. Another developer (a model) put them back in `admit/queued_test.go`, with their old readings and limits. All three failed, and the bank was changed until they passed.

| Limit | Change |
|---|---|
| A rush is refused at a first wait of 560 ms | A queue of 400 ms is enough if over four times the known capacity arrives. A ledger with room catches up at once after a pause, which raises its known capacity |
| A burst leaves no budget | A first drain opens the bank if its queue stayed under 400 ms, and went within one feedback delay |
| After a stall the budget is within half of 75, and lifts if it refused nothing | A coordinator tells its own bank of a stall, which then drains any long queue that is left. A drain in which the demand fitted for a second opens the bank |

None conflicts with the herd, which still has no refusal through a pause of 300 ms. With longer pauses in its eight runs, the refusals were the same before and after these three changes:
none at 450 ms, 600 at 560 ms and 459 at 700 ms. So the threshold of 750 ms had not kept a herd from refusals through such pauses. That was not traced.

[Five other flaws](bugs/admission-other-seeds.md) were fixed at the same time. With all of it, the drill `rush` passed twice in two runs, with worst seconds of 528 and 488 verdicts.
The known case `capacity-falls`, which depends on timing, did not show in its one run: 2 slow seconds of 50, and no election. One run is no cure.

## The first design

### Its parts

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

### Results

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

### Why it failed

**The wrong guess was that an entry with nothing ahead of it measures the delay.** It measures any pause that it meets too. A log of the leader's window showed this twice:

- With five replicas, one such entry took 390 ms, around the stall, and a later one 629 ms. The window grew from 50 kB to 1 MB, on a link of 1 MB a second that carries each byte twice.
- After the links fell, a new leader measured 96 ms and then 449 ms, on a route of 2 ms. Its window went from 99 to 370 kB.

The error then keeps itself alive. The delay falls only to the time that later entries take, and they wait in the queue that the window has made. The window drained only for answers later than twice the delay, and at most once in twelve delays.
A round lasted one delay and the budget tolerated three, so it also began to refuse five seconds late.

By reading, and not traced: the window covers only what a majority has yet to write. Entries for a follower that is behind, look-ups and replies to repeats share the link and are outside it.

The second link did not end the elections. Its packets wait in the same full buffer, and placement also moves the lead away from a leader whose link is full.

### What was to be tried next

- Raise the delay only when two measurements in a row agree, and measure again soon after any rise.
- Take back a growth of the window that brought no more throughput.
- Count look-ups and catching up in the window.
- Try the rehearsal with the present limiter, as its bound on unsubmitted challenges. It is the only idea so far that tells a ledger with room from one without before slow provers submit. In the simulation it read a quarter too high.

### What was kept

| Change | Gain by itself, in fake time |
|---|---|
| Tenants take turns in a coordinator's outbox | Behind 5,000 saves of another tenant, a save waited for 387 of them, where it was last in line |
| The sync of a coordinator's mark comes after the save has left the window and the meter | A sync of 900 ms is no longer read as the ledger's wait. The verdict still waits for it |

The first needed a guard. The limiter goes by the least wait, so a save that overtook a backlog would hide it. A request is now metered from the oldest save that it passed.

The second has a cost. A save whose mark is not on disk by its request's deadline now fails with the rest of that request, where a younger one was sent again. Its caller gets retry-later.
