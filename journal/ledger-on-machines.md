# The ledger's part of the herd, on eight machines

## The question

On one machine the driver plays a quarter of `herd`, and TCP meets no delay of its own. Does the ledger carry all 100,000 a second through the loss and return of the leader's zone, and what is its limit?
Five replicas and three machines for the load, with 8 cores each, are the fewest that can say.

The zones were really 10, 11 and 19 ms apart. The machines are virtual, and their traffic goes through tunnels. [The driver](../docs/lab/studies.md#the-ledger) read every verdict back in every run.

## First set: catching up outside Raft's turn

One run each, with 0.7.0's admission. Hosts took 20 to 35% of the time that four replicas' machines wanted, 60% of the fifth's, and up to 76% of a load machine's.

| | Missed in a million | Saved a second before the fault | Longest wait, ms | Caught up |
|---|---|---|---|---|
| 0.7.0 | 317,983 | 86,898 | 3,128 | Not in 30 s |
| c0e4e3d8 | 319,206 | 76,615 | 1,831 | Not in 30 s |
| c0e4e3d8, asked for 200,000 with no fault | 220,189 | 122,032 | 781 | |

- **The first limit was admission.** Nearly every miss was a refusal, while the p99 was under 500 ms and the leader used two cores of eight. The same machines saved more when they were asked for more.
- Pausing the leader's zone stopped saves for about 1.3 s.
- The returning replicas were fed by the most starved one, which the majority also needed. They stayed 670,000 saves behind for 20 s, and saves fell to 45,000 a second.

## Second set: with the new admission, and no stalls of BBR

One run each of ba3fdd14, on other machines. Hosts took 12 to 36% of the replicas' machines, and 49% of a load machine, so part of the gain is theirs.

| | Missed in a million | Before the fault | While the zone is away | After its return | Caught up |
|---|---|---|---|---|---|
| 100,000 a second | 27,310 | 0 | 141,005 | 0 | 22.4 s |
| 200,000 with no fault | 38,983 | 71,229, with 186,283 saved a second | | | |

Every miss of the first run was in the four seconds after the leader's zone was paused. Those saved 26,815, 78,953, 101,776 and 111,791, and the last two refused 75,728. The longest wait was 1,445 ms.

## Third set: the chain, a quicker failover, and a slow leader that hands over

d51c2012, on other machines again. Over the set, hosts took 32, 10, 11, 16 and 32% of the five replicas' machines.

| | Most that a host took | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up | Most bytes out a save |
|---|---|---|---|---|---|---|---|---|
| 100,000 a second | 24% | **0** | 0 | 0 | 0 | 769 | Not in 30 s | 811 |
| The same | 48% | 86,579 | 242,261 | 27,651 | 66,595 | 1,672 | 26.1 s | 856 |
| 200,000 with no fault | 56% | 164,105 | 299,902, with 141,836 saved a second | | | 725 | | 875 |

In the second run the lead moved three times between the two replicas of one zone, before any fault.

## Fourth set: in turn with 0.7.0

f11909d6 and 0.7.0, each with its own client and admission, in the order of the rows. These were the worst machines of the four sets: hosts took 19, 40, 52, 30 and 29% of the replicas', and about half of the load's.

| 100,000 a second | Most that a host took | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up | Bytes | Replicas' µs |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 39% | 169,377 | 0 | 0 | 357,065 | 2,434 | Not in 30 s | 1,602 | 92 |
| New | 77% | **303,656** | 55,293 | 977,516 | 224,125 | 10,057 | 3.7 s, at a tenth of the rate | 1,423 | 68 |
| 0.7.0 | 72% | 317,677 | 5,830 | 499,861 | 466,938 | 3,231 | Not in 30 s | 1,584 | 85 |
| New | 59% | **1,603** | 0 | 0 | 3,381 | 1,806 | Not in 30 s | 932 | 65 |
| 0.7.0 | 60% | 28,185 | 0 | 4,224 | 57,804 | 1,608 | Not in 30 s | 1,581 | 84 |
| New | 65% | **259,209** | 10,421 | 592,893 | 305,253 | 5,324 | 27.0 s | 861 | 65 |

| Asked for 200,000, with no fault | Saved a second | Most that a host took, % |
|---|---|---|
| 0.7.0 | 128,889, 115,730, 73,721 | 52, 68, 45 |
| New | 162,429, 143,696, 169,076 | 61, 47, 53 |

**The mark is missed, and on starved machines the new code misses no fewer than 0.7.0 through a zone's loss.** Without a fault it saves 1.4 times as many, by the medians.

## What stands in the way

1. **A follower that lags before the loss.** In the two bad runs, a starved follower was 612,000 and 260,000 saves behind when the zone was lost. The majority then needed it, and saves stopped for 9 s and 2 s. The leader refuses nothing to keep it current.
   The chain may add to that lag, since such a follower is fed last. Feeders with the new admission ran only once, on quieter machines, so that is not shown.
2. **Admission after that stop** took 14 s to return to the full rate. 1a5fa389 mends that in the simulation, and has not run on machines.
3. **Catching up** took over 25 s in every run of the chain but the one whose rate had collapsed.
4. **The machines.** A host's share moves from 24 to 77% between runs, which is more than most changes. Three pairs cannot rank two designs here.

## Fifth set: why a half-idle follower falls behind

The question, written before the runs: in the fourth set a hop of the chain carried 60 to 80 MB a second while both ends were half idle. Is that TCP's window, the limit on unsent bytes,
the size of writes, the pace of catching up, or applying? One machine has no stolen time and no tunnel, so it cannot say. The same eight machines run each guess by itself, with every replica's queues and sockets logged.

## Sixth set

The question, written before the runs: with large writes, a chain that drops its slow hop and shorter entries, what is still missed through the loss of a zone, and why? The records are real ones.

## Seventh set

The questions, written before the runs: does a brake for lagging followers miss fewer than none, where followers really lag? And what do the archive, the backup and the index cost at the full rate? A ninth machine is the S3 server.

## Eighth set: in turn with 0.7.0 again

The question, written before the runs: are the marks for a zone's loss and return now met?
