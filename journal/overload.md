# Overload costs refusals

This design was [replaced](overload-delay.md).

## The problem

At be0b932 too much load stopped the ledger and kept it stopped. After a pause and a rush it gave 3,600 verdicts a second for 37 s,
and the lead changed 27 times. Asks were refused only once the ledger was 750 ms behind, waiting submissions were judged and sent
again, and heartbeats waited behind appends. Separate links for heartbeats, a cap at the leader and dropping stale saves did not help.

## The candidates

All have one limiter for cores, ledger and verifiers, and a window that keeps a backlog in the coordinators. They differ in who
steers the ledger's budget. f20ed78 has all three, in `TestCandidatesCompared`, and 6fd6f55 removed the losers. They ran only in the
simulation. Each cell is the worst second as a share of capacity, and the p99 in ms, of the worst of ten seeds at three times the capacity.

| | A thin link | Nine coordinators | A ledger 80 ms away | Checks of 330 ms |
|---|---|---|---|---|
| Each coordinator reads its own saves | 96%, 57 | 97%, 51 | 69%, 1,377 | 52%, 417 |
| The leader hands out credits | 96%, 57 | 98%, 56 | 93%, 192 | 50%, 489 |
| **Coordinators exchange readings** | 94%, 65 | 97%, 65 | 92%, 197 | 47%, 492 |

Credits are as good. They lost because the leader must keep a controller, which an election loses, and because cores and verifiers
would still need the other kind.

## On separate machines

These are virtual machines whose speed differs by up to two times. Rates are verdicts a second from 19 to 28 s, and times are p99 in ms.
The small tenant lost nothing, every check with a challenge got its verdict, no election followed the pause's own, and refusals ended
within 2 s of the load falling.

| Run | Hosts | Mean | Worst second | Submission | Refusal |
|---|---|---|---|---|---|
| `thin-ledger`, three times; the link carries about 4,750 | 7 or 8 | 4,715 to 4,749 | 4,624 to 4,658 | 72 to 79 | 5 to 6 |
| The same, with the verifiers' one host full and checks of up to 1 s. **A miss** | 6 | 4,526 | 3,886 | 386 | 6 |
| `stampede --scale 0.5 --coordinators 4`, replicas at 500 Mbit/s, which carries about 14,700 | 16 | 14,032 | 13,531 | 267 | 13 |
| `stampede`, with a coordinator killed as the pause ends | 39 | 48,604 | 39,861 | 196 | 49 |
| The same, before the last two fixes | 39 | 36,084 | 29,834 | 163 | 34 |

The whole stampede has no fixed capacity to compare with. In the slower run saves queued for over 10 ms in 95% of the readings,
so the ledger was full while its rate fell.

| Against be0b932, on the same hosts | Before | After |
|---|---|---|
| `overload`: mean, worst second | 8,347, 7,046 | 10,107, 8,482 |
| `browsers`: mean | 1,437 | 1,503 |
| `failover`: asks that got no challenge, all around the killing of every coordinator | 10,835 | 10,011 |
| `one-core`, twice: mean | 6,606 and 5,533 | 7,877 and 5,580 |
| Its submissions' p99. **Worse** | 102 and 100 | 261 and 137 |
| With `--single-asks`: mean. **Worse** | 4,270 and 2,729 | 3,558 and 2,681 |
| `gameday` with five pauses of 0.1 to 0.6 s, twice: refusals of 907,164 | | 0 and 24 |

## What went wrong on the way

| Fault | Cause | Now |
|---|---|---|
| With checks of 430 ms, the simulated rate swung down to 49% | A change showed only after the next had been made | The pace follows the time from ask to submission: over 90% |
| Then a real backlog took 8 s to drain, at a p99 of 1.3 s | Repeats after the pause passed for slow checks. The simulation had given them their first time | That time may only fall while there is a queue |
| A seventh of a load that fitted was refused for seconds after a fault | Each hiccup set the capacity to what had been admitted | Only a queue that stands counts |
| `browsers` held 1,045 a second against 1,763 | Probably the probing for capacity, at verifiers that tell it | No probing there |
| `one-core` held 4,012 against 6,274 | Every batch was decoded, the wait read as half of itself, and the host's speed changed | A batch is let in or refused whole |
| With every replica's syncs 300 ms slower, 207 saves a second against 993 | The window took a slow ledger for a full one | 1,219 |
| A far leader's first half second refused asks | New connections start slowly | 14 round trips of patience after a pause |
| A client spent 16 minutes busy, with its asks stuck | Probably that each waiting ask woke every 20 ms | Each wait is twice the last |

Lower gains and wider tolerances, in place of the pace, left the swing and doubled the p99. Delaying the asks by the lag before comparing
them with arrivals was better up to 1 s, but with checks of 3 s it stuck at 7% of capacity.

## Reads on the leader's link

Where reads and repeats filled a link of 1 MB/s, verdicts stopped and the lead moved 24 times. It took two changes.

**A rate for reads (96b9fa9).** Pages, proofs and look-ups wait at the leader, tenants in turn. The rate is at least halved every 100 ms while saves, or the pings to every follower,
queue for over 30 ms. It stops at a sixteenth of the followers' uncompressed bytes, plus 64 KiB a second. A page holds 50 ms of the rate, because it goes out whole.
The wait comes before the connection's lock, so the catalog's poll passes it. A window of bytes in flight would need acknowledgements, and was not built.

**Compressed replies (30c2c3e).** The rate alone still collapsed. A repeat at another coordinator is a save, which is answered with the whole record. Only saves were compressed, so a window of repeats
probably cost several times what a window of saves did. The leader then seemed silent, coordinators turned to relays and sent everything again, and the backlog fed itself.

These are runs of the outside check's `rush` at 1 MB/s, each on a machine of 4 to 8 cores. Rates are verdicts in the median second.

| | Records that compress well | Random contexts |
|---|---|---|
| Neither | Collapsed twice in two, once on a crowded machine | |
| The rate alone | Collapsed three times in four, once on a crowded machine; else 2,262 | |
| Compressed replies alone | 2,226 and 2,697 | 540 with a standing queue, and 651 |
| **Both** | 3,463 to 3,915, eleven times, with a p99 of 86 to 342 ms | 1,031 to 1,153, four times. The p99 was 80 to 86 ms in three, and **12.5 s** in one |

At 0.5 MB/s both changes gave 1,339 and 1,365, and compression alone 463 and 517.

**The tail** comes when the first seconds admit thousands too many. Their saves outlast their callers, who then fetched the verdicts by look-ups, at the reads' share:
under 200 a second, beside 1,000 new checks that did not wait. A coordinator now marks such a verdict as owed, and its look-up is not held back.
To force a backlog, the link was cut from 2 MB/s or more to 1 MB/s in a rush, with a pause of 0.7 s. These are the runs, on a crowded machine, in which over 3,000 checks had to repeat.

| | Runs | Wait of those checks at p90, in seconds |
|---|---|---|
| Before | 5 | 19, 22, 48, 48, 53 |
| An owed verdict's repeat goes as a save. It doubles the backlog, and was dropped | 4 | 54 to 56 |
| **Its look-up is not held back** | 5 | 6, 8, 13, 14, 15 |

A wait of 48 s or more means that the client had given up, and asked again at the end of the run. All of these still break the rush's rules, so the backlog itself remains. The unchanged `rush` failed once in three runs before, and passed four in four after, but none of those four had such a backlog.

On a free link, four readers took these seconds for 50 MB, straight from the ledger's client, on three machines of 4 cores.

| | Before | Compressed | Both, the first time | Both, later |
|---|---|---|---|---|
| No distance | 0.08 to 0.37 | 0.21 to 0.32 | 0.54 to 0.60 | 0.19 to 0.31 |
| 60 ms between any two nodes | 2.34 to 2.36 | 2.35 to 2.37 | 2.54 to 2.55 | 2.35 to 2.38 |

So a leader's first export takes 0.2 to 0.3 s longer, and compression holds one connection to about 200 MB a second. A used connection holds 1.9 MB at each end.

The runs of overload were then repeated, with caps that match the smaller records. In all of them the small tenant lost nothing, every check with a challenge got its verdict,
and no election followed the pause's own.

| Run | Offered | Mean | Worst second | Submission | Refusal | Queue for the lab's delay lines, p99 | Last refusal |
|---|---|---|---|---|---|---|---|
| `thin-ledger`, at its 115 Mbit/s | 8,983 | 4,882 | 4,758 | 89 | 11 | 3 | 30 s |
| At 125, three times | 8,983 | 5,133 to 5,192 | 4,538 to 4,909 | 106 to 182 | 6 to 7 | 13 to 358 | 30 s |
| The same. **A miss** | 8,983 | 5,691 | 4,756 | 1,173 | 9 | 1,927 | 47 s |
| `stampede --scale 0.3 --coordinators 4`, at 186 Mbit/s | 18,040 | 8,294 | 7,835 | 207 | 13 | 93 | 31 s |
| `--scale 0.5`, at 310, twice. **Misses** | 30,063 | 14,966 and 15,152 | 12,476 and 13,502 | 559 and 242 | 11 and 24 | 1,345 and 1,407 | 53 s |

In the misses the lab's own delay lines were full, so checks took 2 to 4 s and lost reports. They show the swing with long checks, and leave the stampede at half scale unproved for this build.
The first miss also failed as `never_measured`. That was the lab's fault: it gave up on a station, called its spares again, and got their earlier reports with no probes to record.
Its history is lost, but three stations on loopback with a patience of 14 ms gave 209 `never_measured` and 2 `short_round_trip` in 2,344 checks. For all 211,
the reply that the lab had dropped held the probes, and an injected delay under the counted round trip. The lab now calls only spares that are surely unused.

## Where the backlog came from

The `rush` drill failed once in 25 runs on machines of 8 cores. I guessed that the exchange of readings was stuck behind the full link, and made a coordinator go on with its own.
The failed run's readings showed something else, so that was dropped. After the stall the limiters stayed open for 0.7 s, as they would after a change of leader. Then a coordinator
that had just restarted began open beside a queue of a second, and took all that had been served since its start for one reading's worth. Once waits passed 1.5 s, repeats fed the queue.

Now a queue of over 750 ms is limited at its first reading, if it follows a stall or a start (e499556, 6d53608). The drill then passed 34 times in 34, which alone proves little at that rate
of failure. A scripted test fails without the rule. Its first form applied after any quiet time, and refused thousands when a far ledger's saves were only on their way.

The capped stampede (`--scale 0.5`, 310 Mbit/s) was run again just before this, with 13 hosts for the verifiers. From 19 to 28 s it gave 14,576 verdicts a second, and 13,931 in the worst.
Submitting had a p99 of 125 ms and refusals 20, the small tenant got all of its own, and there was no election.

## What is left

- **It is no smaller.** The code on a check's path, without the judge and the store, grew from 11,400 lines to 13,000, and the product from 60,500 to 69,000.
  Three ways of steering became one, but about 850 lines and 42 constants became 1,400 and 63. The window, the exchange of
  readings, the retry budget and the turns for intricate regions are new. The verifier's own ration and the unbatched client's slots remain.
- Backups and snapshots are not held back for the leader's link.
- A backlog of several seconds drains at about half speed, probably because repeats at other coordinators are saved again.
- Below 64 Mbit/s, the first pages after a quiet time can hold heartbeats up, since the rate has risen to 8 MB a second.
- A delay that is no queue, such as 60 ms from a starved host, is taken for one, and costs throughput.
- With checks of 1 s or more the simulated rate still swings, down to half, and a sudden rush queues for seconds.
