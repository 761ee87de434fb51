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

Each figure is one run of e260b199 with throwaway switches, and no read-back. [The causes](lagging-followers.md) have the runs with no fault. These lost the leader's zone for 10 s at second 8, and ended at 36, so their misses are of a shorter run than `herd`'s.

| With large writes, and | Most that a replica's host took | Missed in a million | Caught up, s |
|---|---|---|---|
| Four connections, and no pace for catching up | 52% | 181,216 | 13.4 |
| Nothing more | 57% | 152,937 | Over 18 |
| No pace | 62% | 178,665 | Over 18 |
| No pace, and 16 KiB unsent | 62% | 99,606 | 16.3 |

With no fault, large writes, four connections and no pace saved 163,335 a second of 170,000.

## Sixth set

The question, written before the runs: with large writes, a chain that drops its slow hop and shorter entries, what is still missed through the loss of a zone, and why? The records are real ones.

The same short scenario, with no read-back, in the order of the rows:

| | Most that a replica's host took | Missed in a million | Longest wait, ms | Caught up, s | Why they were missed |
|---|---|---|---|---|---|
| As built | 46% | **0** | 942 | 12.9 | |
| Always four connections | 22% | **0** | 622 | 4.9 | |
| As built | 24% | 37,738 | 1,501 | 6.3 | A needed follower's write took 1 s while the zone was away |
| Always four connections | 53% | 52,477 | 2,108 | 10.6 | A needed follower's writes took up to 0.5 s |
| Entries not shortened | 46% | 7,395 | 640 | 9.7 | Refusals |

Asked for 170,000 with no fault, it saved 167,421 as built, 166,024 with entries not shortened, and 169,227 with four connections. Hosts took up to 73, 46 and 36%.

## Seventh set

The questions, written before the runs: does a brake for lagging followers miss fewer than none, where followers really lag? And what do the archive, the backup and the index cost at the full rate? A ninth machine is the S3 server.

A first start was stopped after 45 s, since its build lacked the switches. Then the short scenario, in turn:

| | Most that a replica's host took | Missed in a million | Longest wait, ms | Caught up, s | Why they were missed |
|---|---|---|---|---|---|
| No brake | 53% | 23 | 1,062 | 10.9 | |
| Brake | 46% | 4,242 | 686 | Over 18 | The new leader's admission took the failover for a rush |
| No brake | 53% | 29,794 | 875 | Over 18 | Catching up gave way to a starved follower, which stayed the limit |
| Brake | 69% | 75,172 | 1,000 | 17.2 | A starved follower stayed first in the chain |
| No brake | 53% | **0** | 633 | 13.6 | |
| Brake | 29% | **0** | 530 | 16.9 | |

All three causes were then worked on. The whole of `herd` with **the archive, the backup and the index**, on SeaweedFS, came between and after those runs. Only the last was read back, and 0.7.0 did not play it.

| Window | Most that a replica's host took | Missed in a million | Longest wait, ms | Caught up, s | Packs made, archived, indexed | Replicas' µs before the fault |
|---|---|---|---|---|---|---|
| 128 MiB | 45% | **0** | 743 | Over 30 | 103, 18, 0 | 85 |
| 256 MiB | 25% | **0** | 570 | 14.7 | 34, 8, 0 | 65 |
| 128 MiB | 56% | 2,206 | 978 | Over 30 | 103, 18, 0 | 85 |

- The backup stayed a second behind. With it the leader sends 1,450 bytes a save, which is more than 1 Gbit/s. No miss was traced to that, so it was not moved to a follower, where each piece would need the leader's fence.
- Packing takes about a core at each replica. A starved one that packs while it catches up gains little.
- **The archive took about 13 MB a second of the 50 that were packed, and the index none.** The rest waits on the replicas' disks. Whether the uploader or the S3 server was the limit was not traced.

## Eighth set: in turn with 0.7.0 again

The question, written before the runs: are the marks for a zone's loss and return now met?

The whole of `herd`, with every verdict read back. The new code played real records, and 0.7.0 random ones of the same size, since its driver cannot play real ones at this rate.
The first new run is d984894b, and the others 416194cc, whose admission refuses less after a slow second. A fourth was begun and given up, to free the machines.

| 100,000 a second | Most that a replica's host took | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up, s | Bytes | Replicas' µs |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 45% | 199,969 | 370,075 | 409,794 | 97,638 | 2,610 | Over 30 | 1,526 | 108 |
| New | 47% | **36,307** | 135,966 | 44,146 | 0 | 1,211 | 17.0 | 706 | 82 |
| 0.7.0 | 39% | 341,330 | 186,735 | 158,917 | 575,375 | 1,410 | Over 30 | 1,631 | 95 |
| New | 52% | **5,856** | 28,463 | 0 | 0 | 1,107 | 8.6 | 743 | 77 |
| 0.7.0 | 45% | 371,512 | 144,801 | 275,195 | 610,793 | 3,132 | Over 30 | 1,600 | 93 |
| New | 64% | **47,108** | 6,803 | 219,689 | 1,898 | 2,551 | Over 30 | 718 | 70 |

**The mark of 100 is missed,** by a ninth as many checks as 0.7.0 at the medians. Catching up met its 25 s in two runs of three.

1. **A starved leader.** The first two runs missed checks before the fault, while the leader's host took about half of its machine. One slow second brings refusals, though few checks wait a second. The driver prefers that leader until just before the fault, which holds the lead there.
2. **A starved feeder at the end of the chain.** In the third, a replica at 64% kept up itself, but passed on a quarter of the load for 7 s. Its follower was 502,000 saves behind at the loss, and saves stopped for 2.3 s.
   The leader takes a follower from a feeder only if that feeder's pings queue, or it is behind too. That follower then took 180 MB a second from another, so a brake would have been the wrong cure.
3. **A zone away leaves no spare.** Any stall of a second in one of the three machines is then a second of misses.

The four clusters of these sets took about 41 core-hours.

## Ninth set

The questions, written before the runs: where does the time go between the loss of the leader's zone and the first saves after it, and why do some terms have no leader? Where does a pack's upload wait?
One machine has no stolen time and no real distance to its S3 server. Each replica logs every vote, and its queues twenty times a second.

The scenario was `herd` with the full rate from second 4, and the leader's zone paused from second 9 to 14. Nothing was read back. The first five runs lasted 44 s. By mistake they also logged thousands of Raft's notes a second, which cost some CPU.
A first start failed for lack of records, and two runs were cut short.

| Most that a replica's host took, at 70d00142 | Missed in a million | Longest wait, ms | Caught up, s | Why they were missed |
|---|---|---|---|---|
| 57% | 35,339 | 1,812 | 19.6 | A starved leader, before the fault |
| 53% | 7,522 | 897 | 7.6 | Refusals, in the second after a leader stalled for 0.6 s and handed over |
| 62% | 56,428 | 2,744 | 12.5 | [A starved follower that saves needed](no-spare.md) |
| 31% | **0** | 570 | 5.4 | |
| 62% | **0** | 846 | 3.7 | |

About four misses in five were refusals, and not late verdicts. On other machines, [the fixes](no-spare.md) then took turns with that build, in runs of 26 s:

| | Most that a replica's host took | Missed in a million | Longest wait, ms | Caught up, s |
|---|---|---|---|---|
| Before | 20, 12, 36% | 0, 0, 0 | 656, 552, 617 | 4.1, 3.8, 3.9 |
| After | 35, 36, 20% | 0, 0, 0 | 566, 606, 648 | 7.3, 3.1, 4.5 |
| 0.7.0, once, in the whole of `herd` | 48% | 178,052 | 3,045 | Over 30 |

No machine there was starved enough to need the fixes, so those runs show only that they do no harm. A fourth pair was begun and given up.

### Why packs were slow to reach the archive

Both runs had 100,000 a second, no fault, a window of 128 MiB and so packs of 20 MiB, of which about 2.4 were made a second. They are one run each, on different machines.

| | Packs made, archived | Between two uploads | An upload | Reading one back | Missed in a million |
|---|---|---|---|---|---|
| Before | 48, 4 | 2.6 to 5.1 s | 0.3 to 0.7 s | 0.3 to 1.1 s | 13,974, with 71% of a replica's machine stolen |
| With a stand-in | 70, 25 | About 1.1 s | 0.6 to 1.4 s | 0.3 to 0.9 s | 0 |

**The first cause was ours.** Packs are sent by the leader's last heir, and a starved machine becomes that. This one had made 5 packs when the others had 48. Before each pack, the others waited for it as long as an upload at 5 MiB a second takes.
Now the next in turn begins after a second, and whoever sent the last pack goes on. A replica whose turn came during another's upload also read the unfinished pack for 6 to 7 s, and now waits for it.

**What is left is that packs go one at a time.** Each is sent, read back by all five replicas, and given up under the packer's lock, which takes 0.25 s. To keep up, the one S3 machine would serve 250 MB a second of reading back,
and the backup was already 7 s behind there in the second run. Several packs at once were not built: they would take that much from the replicas' links at the very peak, to save about 130 GB of disk for each hour of it.

## Tenth set: the marks

The question, written before the runs: which of the marks does the release meet, in turn with 0.7.0? Three groups of eight machines play one mark each, at the same time.

The new code is cac6aa10, which lacks the last changes for slow disks and for routes that grow. It played real records. 0.7.0 has its own client and admission (the driver of 4447f00a) and random bodies. Every verdict of every run was read back. Rows are in the order played.
Hosts took more here than in most sets, and from the load's machines too: up to 78% of one in the first table.

| `herd` at 100,000 a second | Hosts took of the five replicas, % | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up, s | Bytes |
|---|---|---|---|---|---|---|---|---|
| New | 51, 9, 48, 12, 7 | **0** | 0 | 0 | 0 | 604 | 16.5 | 720 |
| 0.7.0 | 41, 2, 11, 14, 6 | 245,276 | | | | 1,696 | Over 30 | 1,705 |
| New | 36, 38, 31, 5, 24 | **36,149** | 175,877 | 0 | 0 | 2,779 | 9.8 | 795 |
| 0.7.0 | 39, 32, 29, 67, 60 | 390,656 | | | | 5,494 | Over 30 | 1,686 |
| New | 59, 56, 41, 66, 60 | **340,701** | 661,142 | 210,315 | 298,060 | 3,661 | Over 30 | 804 |
| 0.7.0 | 27, 39, 31, 16, 62 | 389,169 | | | | 5,224 | Over 30 | 1,602 |

| With the archive, the backup and the index | Hosts took, % | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up, s | Bytes | Most packs made, archived |
|---|---|---|---|---|---|---|---|---|---|
| New | 22, 31, 14, 51, 48 | **130,196** | 17,771 | 353,153 | 125,750 | 4,041 | Over 30 | 1,382 | 88, 23 |
| 0.7.0 | 73, 19, 40, 38, 22 | 611,260 | | | | 1,649 | 27.9 | 2,444 | 22, 13 |
| New | 20, 9, 5, 42, 29 | **153** | 0 | 808 | 0 | 840 | 14.7 | 1,436 | 102, 44 |
| 0.7.0 | 26, 10, 16, 42, 8 | 515,189 | | | | 1,143 | Over 30 | 2,403 | 36, 11 |
| New | 50, 13, 7, 60, 14 | **29,491** | 84,109 | 64,426 | 0 | 2,191 | Over 30 | 1,396 | 99, 24 |

The window was 128 MiB. 0.7.0's third run was given up, to free the machines.

| No fault | Saved a second | Most that a replica's host took, % | A load machine's, % |
|---|---|---|---|
| New, asked for 230,000 as in `herd` | 84,668; 115,306; 169,500 | 63, 41, 45 | 81, 62, 31 |
| 0.7.0 | 99,810; 59,952; 80,886 | 51, 43, 49 | 71, 60, 60 |
| New, asked for 240,000 in equal thirds, with random bodies | 109,676; 167,848; 101,843 | 52, 64, 67 | 43, 64, 57 |
| 0.7.0 | 90,184; 96,378; 119,831 | 61, 75, 55 | 70, 56, 59 |

The second form was added after the first had measured its busiest load machine: in its second run four refusals in five were for that machine's cores. Under that overload the busiest replica sent 679 to 1,656 bytes a save.

The three clusters of the last two sets took about 72 core-hours.

### The marks

| Mark | | Designs, by the medians of their runs here | Cause |
|---|---|---|---|
| 100 missed in a million | **Missed:** met in one run of three | Two feeders (0.7.0) 389,169, and the chain 36,149. [With a brake](#seventh-set) 4,242, and without 23 | 1 to 3, below |
| Caught up in 25 s | Met in two of three | In Raft's turn (0.7.0) over 30 s, and beside it 16.5. [With no pace](#fifth-set-why-a-half-idle-follower-falls-behind), 13 to over 18 | 2 |
| The same with the archive | **Missed:** no run had under 153, and one caught up | 0.7.0, whose leader sends packs, 515,189 and 611,260. With a follower sending them, 29,491 | 1 to 4 |
| 200,000 a second, or twice 0.7.0's | **Missed** here: 1.4 and 1.1 times. [On one machine](ledger-at-100000.md) 283,000 against 166,000 | 0.7.0 80,886 and 96,378. The chain 115,306 and 109,676. [Always four connections](#sixth-set) 169,227 against 167,421 | 2, and the load's machines |
| 900 bytes a save | **Met** at 100,000 a second: 720 to 804. A follower that fed returning replicas averaged 1,034 in one run | Two feeders 1,686, and the chain 795 | |

### What stands in the way

1. **One slow second brings refusals.** Of the second new run's 229,000 misses, all came before the fault, and 152,000 were refusals. In the third, admission let in about 33,000 a second while the middle check waited 100 to 220 ms and each replica used about one core.
   Its machines had lost 41 to 66%, so the ledger could not have saved all. But it saved 75,000 to 80,000 on them later in the same run, so admission probably refused far too many. That was not traced.
2. **A starved machine carries little, however idle it is.** Replicas used 1 to 3 of their 8 cores at every limit. With half of a machine stolen, pings to it queued for up to 200 ms and single writes took as long. While [no follower is to spare](no-spare.md) it is the limit.
   The first run lost half of two machines and missed none, since the chain and the lead could go round them.
3. **A survivor that lags.** In the first run with the archive, the furthest follower was 389,000 saves behind when the zone was lost, and saves stopped for about 2.5 s. Only [a brake](lagging-followers.md#the-brake) could prevent that, and it refuses as many.
4. **Packing and the backup** add about 30 µs to the five replicas' 70 for a save, and double what the leader sends. Packs still reach the archive at a quarter to two fifths of their rate, [one at a time](#why-packs-were-slow-to-reach-the-archive). So the stand-in removed the worst case, and not the limit.
5. **The chain's changes cost time when no follower is at fault.** In a run of the whole herd, commits took 120 to 280 ms for six seconds after the leap, beside idle replicas, while followers changed places. A new route starts on a cold connection, and is sent all that was in flight.
   Whether the changes caused that wait is not known. Another developer (a model) had the leader's link [fall to a third](bugs/capacity-falls.md): 450 to 690 verdicts a second were served as built, and 720 to 830 with the routes frozen.

### Why the stored record stayed at about 700 bytes

Its floor is 426 bytes of signatures, key and nonce. Of the rest, 108 name the picks and bind their positions. [Taking those from the catalog](compact-record.md#why-not-600) would give about 610, but no record could then be read or verified alone.
The limit was the links between replicas, and there [repeats are left out](squeeze.md), which gives about 650 with no new stored format. A pack is about two thirds of the log that it replaces.
