# Why commits slow down beside idle replicas

## The problem

In [the whole herd](where-the-time-goes.md#the-fourth-table) the leap took commits from about 20 ms to over 200, while no replica's machine was full. The ledger's driver seldom showed that, and could not say why when it did.
A model then ran b10bdfe9 (0.8.0) with throwaway counters and switches. These are its trials. None of that code was kept.

Eight virtual machines with 8 cores played the driver at 100,000 saves a second, with 21 coordinators, in three sites 10, 11 and 19 ms apart. Bodies were 700 random bytes.

- Each answer was checked as it came, but nothing was read back.
- Hosts took 27 to 76% of the worst machine's time in a run. So the traces deserve more trust than the ranking of the variants.
- The whole lab was not run. That these are also its first causes is an inference.

## Where the time goes

| Mean ms, in a typical second | To gather | To reach a majority | Of that, a sync | To be applied | The caller's request | The applier is busy |
|---|---|---|---|---|---|---|
| The limit: a round trip to another site, and a sync | 2 | 12 | 1 | 1 | About 25 | |
| A good second | 2 to 3 | 16 to 25 | 1 to 3 | 1 to 3 | 28 to 45 | 20%, or 45% with 200 tenants |
| A hop is full | 2 to 4 | **130 to 450** | 1 to 3 | 1 to 10 | 150 to 450 | The same |
| Duplicates fill the applier | 3 | 80 to 280 | 2 to 5 | **60 to 115** | 170 to 390 | **80 to 90%** |

The leader's turn was at most 42% busy. So the replicas mostly wait, and the last saves are last because of a queue that all share.

## The first cause: one connection carries only just the load

Each hop must carry 77 MB a second. One BBR connection between sites carried 50 to 78, and sent 2 to 7 of them again. Inside a site it fell to about 70 when a host stretched the round trip from 1.5 ms to 15.
So 4 to 10 MB stood in the sender's queue and never drained. The virtual network has a part in that, and a real one may carry more.

- **With no fault, the follower on the 19 ms hop fell behind for good,** even while hosts took only 10 to 20%. When the leader's zone was then lost, saves stopped until it had caught up, and went on at that hop's pace.
- A link took more connections only when it delivered 30% less than before, or its buffer was the limit. A hop that had always been slow kept its one.
- The chain put the nearest follower first, even when that machine was the most starved. Each change of route then sent the queue again.

| Missed in a million, in turn | The leap, with no fault | Through the loss and return of the leader's zone |
|---|---|---|
| 0.8.0 | 7,833; 33,837 | 85,682; 290,766; 137,457 |
| Always eight connections | 74,904; 0 | 84,648; 0; 12,698 |
| Those, and two branches in place of the chain | 1,312; 16,689 | 2,773; 27,053; 5,003 |
| The leader sends to all four, on one connection each | 59,727; 6,489 | Not run |

Two branches cost the leader 1,600 bytes a save, and the chain 850. No run caught up in the 10 s that it had.
Earlier leaps of 0.8.0 missed 51,490, 115,739, 123,301 and 151,694, and 122,033 with callers that never repeat.

**The guess that the chain's rearranging was the cause was wrong.** With that turned off, one leap missed 125,347.

## The second cause: a duplicate costs more than a first save

The coordinators' window and admission take a repeat for nearly free. It was not. These are one run each, on one quiet machine at 60,000 a second.

| µs | 4 tenants | 200 tenants |
|---|---|---|
| The applier, for a first save | 2.1 | 3.4 |
| The applier, for a duplicate whose first was still in flight | 4.5 to 5 | 8 to 9 |
| The leader, to read the earlier verdict for the reply | 27 | 43 to 50 |
| The leader's reader of that connection, for a repeat of an applied save | Not run | About 17 |

Two copies that were in flight together both went into the log, and so to every replica. For each, the one goroutine that applies opened an iterator and scanned a key for every tenant.
So a late second brought hedges, hedges filled the applier, and that kept saves late. In two runs of three **the ledger stayed at 40,000 to 70,000 a second until the run ended,** with the applier's core 80 to 90% busy and the others idle.

| 200 tenants and no fault. A quarter of the saves that are 100 ms late go to a second coordinator | Missed in a million |
|---|---|
| 0.8.0 | 198,584; 199,932; 189,490 |
| Eight connections and two branches | 270,428; 47,511; 234,526 |
| Those, and the applier knows a duplicate from memory | 95,319; 39,218; 0 |

That is harsher than one real client, which hedges a twentieth. But a client also repeats all its open calls when a coordinator falls silent, and the whole `herd` once had 24,000 repeats a second.
The last variant was no cure. It took a 64-bit digest for the id, and it left the duplicate in the log and the read in the reply.

## What made waits into misses

Most misses were refusals, at typical waits of 200 to 500 ms, where a check has a second. In every variant some refusals named the coordinator's `cores`, which the driver does not meter.
Admission gives that name to any limit on the ledger that one coordinator has set alone, so that clients try another.

## The driver since

Its callers had never sent a save twice, and it gave only the gap in verdicts between replicas. So it could show neither cause. [It now does](../docs/lab/studies.md#the-ledger).

| Question | Choice | Why not the other |
|---|---|---|
| How do callers hedge? | A copy of the client's rule: its delay, its budget, and none for a coordinator that hedges have overtaken | The real client needs a coordinator's API, whose requests would cost the driver many times what a save does. The copy does not move new calls away from a slow coordinator, and uses only those on its own host |
| Where do entries wait? | The replicas' own stages, with two new ones: `quorum` and `attest` | A trace would have been a second mechanism, and one that operators lack. An older release shows a dash |
| How far behind is a follower? | Each host reads its replica's count of verdicts four times a second. The lag is the time since any replica passed that count | The leader's view needs a new metric, so older releases could not be compared. Asking all from one host waits a second for each that is paused |
| What does a duplicate cost? | The applier counts its share of each entry. Its CPU is the difference between a run that sends every save once and one that sends it twice | Timers in the code would miss the connections, the collector and the followers |

The driver's cut on several machines is a pause of the zone's replicas. That zone's coordinators still reach the new leader, and their open checks are repeated at a neighbour.

## The questions for more machines

One machine cannot carry 100,000 saves a second through five replicas, and loopback has no slow hop.

1. With the cures, does the ledger carry that rate through a zone's loss, and from 200 tenants whose callers repeat? Eight machines are the fewest that give each replica its own, and each site its callers.
2. Are these also the whole lab's first causes, and what is the next? That takes the last run's 38 stations, 21 coordinators and five replicas. Its load machines were full, so there are 16 and one that leads: 81 machines, and seven spares.
3. That run's misses were full verifiers and full coordinators. Does the herd hold with the 27 coordinators that the sizing guide asks for, eight more stations, and the branches in place of the chain? That is 95 machines, and seven spares.
