# The peak on separate machines

> The runs of 88fe700c and da90c879 are of work that did not land. See [what was kept](refused-work.md).

## The question

On one machine with 32 cores, `three-sites` fills the cores at about 4,000 checks a second. So nothing of this release has run at 18,000.
What are the wait, the misses and each role's CPU at that rate, and which part is the first to be full? By the costs on one machine, the smallest cluster that can answer has 27 machines and 196 cores.

## First runs

8ca72114 and 0.5.1 ran **once each**, on the same machines and under the same lab. That finds limits, and settles no comparison.
Four machines played the load, six ran a coordinator and twelve ran verifiers, with 8 cores each. Five ran a replica, with 4.
A hop between machines adds 2 ms to a round trip, on top of the map's distance, and their tunnels use their cores. Hosts took 5 to 24% of the verifiers' busy time, and 47% of one replica's.
No cheater passed, and every answer was checked.

| `three-sites` at 18,075 a second | 0.5.1 | 8ca72114 | The same, with 1,000 verifiers |
|---|---|---|---|
| The wait at p50 and p99, ms | 110, 283 | 102, 237 | 240, 1,532 |
| Missed in a million | 430 | 308 | 18,215 |
| Confirmed, of the provable | 93.7% | 94.3% | 79.4% |
| In the verifier that reported last, p50 and p99 | 8.7, 88 | 11.5, 74 | 37.5, 230 |
| Submitting at p50 | 69.7 | 57.0 | 105 |
| The roll call, mean | 35.5 | 15.5 | 20.6 |
| Commit, mean | 14.9 | 18.8 | |
| Waiting for a core to ask, judge and sign, and that work, mean | 8.5 | 11.4 | 55.8 |
| CPU a check of coordinators, replicas and verifiers, µs | 538, 175, 1,391 | 606, 194, 1,352 | 992, 192, 1,800 |

- **Every mark of the peak was missed.** The roll call gains 20 ms, and other stages give back 8 of them. The new run alone was being profiled.
- Coordinators use more CPU than 0.5.1's, where the mark is 0.6 times. The profile is flat: checking reports' signatures takes 23%, issuing 15%, signing 11%, system calls 11% and the judge 8%.
- Two coordinators took most of the load, at about 4 cores each, since clients keep to the nearest zone.
- The refusals were all for full verifiers, in seconds when the lab's links were late too.
- A thousand verifiers cost far more than 400, on the same twelve machines.

`full-coordinators`, with one core for each coordinator and 18,000 asks a second, gave 7,386 verdicts a second with three and 12,992 with six. That is 1.76 times, where the mark is 1.8.

## The second question

Why do coordinators with idle cores queue for 11 ms, and what costs 992 µs with a thousand verifiers? Neither shows at the rates that one machine can play. The same 27 machines can give a trace and a profile.

**The cores were not idle. That was a wrong guess,** made from the product's own CPU time. The tunnels and their kernel work take about two more cores on a busy coordinator's machine, at a higher priority.
Those two machines were 71 and 76% busy, and the verifiers' 78 to 87%. At 3363513c the run gave 100 and 245 ms, missed 378 in a million, and confirmed 92.9% of the provable. Commit took 15.5 ms, so the first run's 18.8 was no regression.

A thousand verifiers missed 14,955 in a million. There 8% of a coordinator's time went to judging submissions a second time, which adds load just when verifiers are late.

## The third question

What is the wait when no machine is full? That takes twelve coordinators, 28 machines of verifiers, and replicas with 8 cores: 49 machines in all.

Again one run each, with 3363513c. No machine was over about 70% busy, but hosts took up to a third of some machines' time, and 44% of one load machine's in the last run.

| `three-sites --coordinators 12` | 0.5.1 | 3363513c | The same, with 1,000 verifiers |
|---|---|---|---|
| The wait at p50 and p99, ms | 86, 175 | 83, 157 | 94, 3,568 |
| Missed in a million | 20 | 13 | 63,549 |
| Confirmed, of the provable | 96.5% | 96.6% | 94.9% |
| Asking at p50, and of that in the coordinator | 5.5, 0.4 | 7.5, 0.6 | 9.8, 0.9 |
| Submitting at p50 | 53.9 | 47.4 | 52.7 |
| The roll call, mean | 26.8 | 14.9 | 15.6 |
| Saving, and of that the commit, mean | 20.4, 13.5 | 23.5, 14.1 | 25.4, 12.9 |
| CPU a check of coordinators, replicas and verifiers, µs | 846, 224, 1,797 | 859, 241, 1,661 | 1,257, 241, 2,039 |

- **The target for misses is met with 400 verifiers. The wait and the CPU marks are not.**
- Under load a round trip between two machines of one zone takes 5 to 9 ms, as asking and saving both show. A check makes five, so about 30 ms of the p50 is probably the tunnels. One machine at a tenth of the rate gives 47 and 102 ms.
  Those trips are 2 to 3 ms longer than 0.5.1's, perhaps because the roll calls' datagrams load the tunnels.
- Twelve coordinators use more CPU a check than six, so much of it is still paid for each coordinator and verifier.
- With a thousand verifiers nearly all misses were late verdicts, and asking took 3.2 s at p99. The starved load machine may be the cause. That was not examined.

## The fourth and fifth questions

What is the first limit that `herd` meets? It is twenty times what one machine can play. 27 machines were full at 18,000 a second, and part of their work is fixed, so the guess at the smallest cluster is 101:
16 for the load, 24 coordinators, 5 replicas and 56 for verifiers, with 8 cores each.

Does anything grow or fall behind in an hour at 18,000 a second? That asks about drift and not about the least wait, so 37 machines and five small ones for an S3 server should do. Three minutes of it are played first.

[herd.md](herd.md) has the first answer. For the second, da90c879 played `whole-game --coordinators 9` once, with `--window 512MiB` so that the log would fit disks of 8 GiB.

- It served the hour under one leader: 64.8 million checks, with a p99 of 256 ms. 39,635 were missed, about 610 in a million. The streaming checker found no broken rule.
- Five of the sixty minutes had 72% of the misses. Their cause is not known. Hosts took up to 34% of the leader's machine over five minutes, and 54% of another's.
- The second five minutes missed 521 checks, and the last five 1,026.
- The bucket gained 57 to 63 packs in each full ten minutes, 357 in all, which is about the rate at which the log grew.
- **The lab then lost its report,** and with it each span's p99 and memory, the backup's age, the erasures and the final check of the log. After the load it submits a thousandth of the challenges again.
  Those verdicts were archived by then and came at 290 a second, and the first host gave up after three minutes. The rehearsal was too short to show that. The lab now allows a quarter of the run's length more; that has not been tried on an hour.

In the rehearsal of 150 s, the backup was at most 2 s old, and a pack waited at most 1 s for the archive. The p99 was 243 ms while packing and 232 without. The feed's reader got about 15,200 verdicts a second, and fell behind.
It shared its machine with the checker, and its coordinators' workers with the lab's reading of the log.

## The sixth question

How does the release compare with 0.5.1 at the peak, in three runs each, and does the herd still collapse? Two sets of 49 machines play `three-sites` and `gameday` side by side, and then the herd together.

88fe700c and 0.5.1 ran in turn for 35 s each, of which 20 were at the peak. Every answer was checked, and no cheater passed. `gameday` used 41 of its machines, with six coordinators and three replicas.

| At 18,000 a second | `three-sites`, 0.5.1 | 88fe700c | `gameday`, 0.5.1 | 88fe700c |
|---|---|---|---|---|
| p50, ms | 91, 86, 87 | 72, 66, 74 | 66, 69, 72 | 52, 57, 56 |
| p99, ms | 305, 250, 182 | 210, 135, 138 | 121, 124, 141 | 111, 109, 144 |
| Missed in a million | 399, 54, 23 | 61, 9, 14 | 16, 12, 21 | 12, 18, 7 |
| Confirmed, % of the provable | 92.7, 92.8, 95.2 | 95.3, 97.1, 97.7 | 97.7, 97.7, 96.8 | 97.9, 97.9, 97.4 |
| Submitting at p50, ms | 58, 55, 51 | 40, 37, 39 | 32, 39, 35 | 19, 25, 21 |
| Coordinators' CPU, µs | 849, 847, 826 | 864, 847, 848 | 696, 715, 733 | 684, 736, 703 |
| Replicas' | 213, 206, 193 | 237, 227, 232 | 150, 136, 141 | 168, 168, 157 |
| Verifiers' | 1,928, 1,933, 1,955 | 1,796, 1,768, 1,750 | 1,935, 1,930, 1,954 | 1,746, 1,728, 1,733 |

**The marks for the p99, for submitting (0.59 times, against 0.35) and for CPU (0.98 times, against 0.6) are missed.** Replicas pay about a seventh more, and verifiers a tenth less.
Both releases improved from the first pair to the last, so the hosts probably grew quieter, which favours the release that ran second.

With 1,000 verifiers, one run gave 71 and 150 ms, and missed 34 in a million. So the earlier 63,549 did not return. Against the run before it, the p99 is 9% longer, and coordinators and verifiers both use 27% more CPU, where the mark is 10%.

One run of `three-sites` for 70 s had four faults at the peak, on the other set of machines. It missed 22 in a million, and confirmed 97.2% of the provable. Its p99 was 352 ms, and already 235 before the first fault.

| At second | Fault | Longest pause, ms | Missed | Confirmed, % of the provable |
|---|---|---|---|---|
| 22 | The leader's zone is cut off for 10 s | 290 | 1 | 96.8 |
| 45 | The leader is killed for 4 s | 158 | 5 | 97.1 |
| 54 | A coordinator is killed for 2 s | 10 | 1 | 97.1 |
| 60 | The busiest verifier is paused for 2 s | 8 | 5 | 97.4 |

## The seventh question

Is any of a million honest servers flagged, and how soon do their states return? That takes all of a quiet machine's 32 cores for 23 minutes, and ours is running the release's checks. It needs one machine.

It went unanswered, because [the run filled its disk](release-0.6.0.md#a-million-servers).

## For 0.8.0: the hosts, or a regression?

`three-sites` missed 88 in a million with d28a2702, and 329,677 with b67433b4 on [a worse draw of machines](lab-lines.md#the-third-question). Admission, the verifier's turns and the coordinator's use of cores changed in between.
Only runs in turn on the same machines can tell which it was, and 32 cores do not hold this scenario at its full rate. The smallest set that has carried it has 26 machines, and five spares. 0.7.0 runs in the same turns.

**No regression in misses shows.** Each ran once, in this order, on a draw as bad as that one: the gauge's median was 1,348, and hosts took 24% of it on average. The lab was 83ecd707's for all three. No cheater passed.

| | 83ecd707 | d28a2702 | 0.7.0 |
|---|---|---|---|
| Missed in a million | 74 | 82 | 3,664 |
| p50 and p99 at the peak, ms | 119, 310 | 115, 283 | 137, 602 |
| Confirmed, % of the provable | 93.9 | 96.0 | 90.9 |
| Coordinators, replicas and verifiers, µs a check | 607, 188, 1,670 | 653, 188, 1,678 | 837, 206, 1,684 |
| Cores of coordinators and replicas | 14.4 | 15.2 | 18.9 |

- So b67433b4's run probably measured its hosts, or the two changes to the lab that were then undone.
- 0.7.0 broke a promise in its run: [it counted one metro as two](bugs/suburb-keeps-its-neighbours-name.md).
- The newer build confirmed two points fewer than d28a2702. It also carried more answers, 2.3% of verdicts against 0.8, and a verifier that is behind now makes two probes. One run cannot tell that from the hosts.
- The wait is mostly in submitting: 70 ms of the middle check's 119, of which the save has 35, the liveness check 11 and the judge 7. A commit took 17 ms, where the zones are 10 apart.
- The cluster took 32 core-hours, and was given back.

## For 0.8.0: a thousand verifiers, the faults and many tenants

No build of 0.8.0 has run with 1,000 verifiers at 18,000 a second, through the four faults at that rate, or with 200 tenants and a regulator's feeds. Does any of them show a fault of the product, while there is time to mend it?
32 cores hold a quarter of that rate. The smallest set has 29 machines and five spares, and `many-tenants` is played at 0.18 of its rate to fit it.

93ceb6d5 ran **once each,** with profiles on and six coordinators. The gauge's median was 1,949, and hosts took 7% of it. All four promises held, and no cheater passed.

| At 18,000 a second | `three-sites-faults` | `three-sites --fleet thousand` | `many-tenants --scale 0.18` |
|---|---|---|---|
| Missed in a million | 6 | 47 | 8 |
| p50 and p99 at the peak, ms | 98, 339 | 96, 218 | 125, 505 |
| Confirmed, % of the provable | 98.0 | 95.7 | 97.4 |
| Cores of coordinators and replicas | 13.0 | 15.6 | 18.3 |
| Longest pause, ms | 294 | | 278 |

- The regulator got each of its 71,028 verdicts once and in order, typically 353 ms after it was saved. But the p99 was 13.7 s, about the length of the cut. A request that is at a coordinator when that is cut off has 15 s before the client tries another.
- Judging 200 tenants' exports again took 262 s, and the run after it was cut off and played again. An export fetches each verifier's listing by itself, which probably explains its 20 s for 400 of them. The lab now makes 100 exports at once.
- The first rehearsal on loopback never ended. Three coordinators had a sixth of a core each, and each held about 5,000 connections, whose handshakes timed out and were begun again for three minutes. With 15 tenants in place of 199 it passed. The machines showed nothing like it, and it was not examined further.
- The cluster took at most 71 core-hours, and was given back.

## For 0.8.0: the figures of record

How does the release compare with 0.7.0 in three runs each, and which marks of the peak does it meet? A second set of 29 machines plays those runs, while the herd has its own.

The first draw had a median of 1,358 on the gauge, and hosts took 19%. It was given back unplayed. The second had 1,586 and 11%, which is a fifth slower than the last section's, and there was no time for a third.
2fd0fb76 and 0.7.0 ran under 2fd0fb76's lab, so no difference between them is the lab's. Four machines played the load, 14 ran verifiers, six a coordinator and five a replica.
Runs are in their order, and lasted 35 s, of which 20 were at the peak. The one with faults lasted 70. No cheater passed.

| `three-sites` | Missed in a million | p50, p99, ms | Confirmed, % of the provable | Cores of coordinators, replicas, verifiers | Hosts took, mean and most, % |
|---|---|---|---|---|---|
| 0.7.0 | 394 | 101, 255 | 94.1 | 15.8, 4.5, 35 | 8, 41 |
| **0.8.0** | 25 | 100, 211 | 94.7 | 12.0, 4.0, 35 | 8, 32 |
| 0.8.0, `--scale 0.1` | 0 | 66, 144 | 94.1 | 4.5, 2.6, 9 | 8, 46 |
| 0.7.0 | 47 | 101, 237 | 94.4 | 16.2, 4.4, 35 | 9, 34 |
| **0.8.0** | 110 | 103, 215 | 95.8 | 12.1, 3.9, 34 | 10, 54 |
| 0.7.0, profiled | 224 | 102, 295 | 93.5 | 16.2, 4.2, 34 | 7, 38 |
| **0.8.0,** profiled | 186 | 107, 288 | 92.8 | 12.2, 3.8, 35 | 10, 31 |
| 0.8.0, `three-sites-faults` | 39 | 108, 277 | 96.1 | 11.5, 3.8, 35 | 7, 21 |
| 0.8.0, `--fleet thousand`, profiled | 3,343 | 133, 446 | 85.4 | 16.4, 3.7, 45 | 7, 30 |
| 0.8.0, `--coordinators 3`, profiled | 25 | 108, 222 | 92.8 | 9.1, 3.4, 33 | 8, 46 |

- **The code's gain is in cores: 16.0 against 20.4, or 0.78 times.** Three coordinators in place of six give another 0.78, to 12.5, and that is the layout's gain. The mark is 10.
- **Misses, the wait and the confirmed share overlap with 0.7.0's.** The median p99 is 215 ms against 255, but three runs do not show that. One run of three met the mark for misses, and one that for confirmations.
- 0.7.0 broke a promise in its last two runs, by [counting one metro as two](bugs/suburb-keeps-its-neighbours-name.md). 0.8.0 kept all four in every run.
- **The faults' mark is met.** Only 5 of the 41 missed checks were due around a fault. Verdicts paused for 270 ms at the zone's cut, and for 132 at the leader's death.

### The marks that are missed

| Mark | Result | The first limit | Designs that were built and run |
|---|---|---|---|
| 100 missed, and 95% confirmed | 25 to 186, and 92.8 to 95.8% | 116 of the 143 misses were refusals for full verifiers, though the busiest used half a core. Hosts that stop a station probably cause them. Confirmations follow the lab's lateness, whose p99 was 0.6, 0.6 and 1.3 ms. A tenth of the rate confirmed no more | [Carried answers](small-verifiers.md), [fewer probes and patience with bursts](verifier-slack.md), [spares](spares.md), [cheaper lines](lab-lines.md) |
| A p99 of 100 ms, or 1.25 times a tenth's, which is 180 | 1.5, 1.5 and 2.0 times | No machine was full. In the second run the middle check took 37 ms more than at a tenth: 22 in submitting, 8 in asking, 5 in the verifier and 2 in the lab. Of the 22, saving has 10 and the judge's turn 4. A tenth's own p99 is 144 ms here, and 101 on one machine | [The nearest zone](nearest-zone.md), [roll calls as datagrams](roll-call-datagrams.md), [syncs together](syncs-together.md), [shorter paces](wait.md). [Turns](coordinator-turns.md) and [the entries' pace](entry-pace.md) spend some of the wait on cores |
| 10 cores | 16.0, or 12.5 with three coordinators | A tenth of the rate already takes 7.1, so much is paid for each node and waking. The coordinators' profile is flat: deciding 28%, issuing 17, system calls 12 and signing 9 | [Turns](coordinator-turns.md), [fitting the cores, wider cells and profile-guided builds](coordinator-roofline.md), [spreading by region](spreading-checks.md), [the chain](chain.md), [the entries' pace](entry-pace.md) |
| The same with 1,000 verifiers | 3,343 missed, 85.4%, 20.1 cores | The stations. The fullest was 9% idle, and 1,270 of 1,495 misses were refusals for full verifiers. Avoiding those rose from 4 to 10% of the coordinators' profile. Faster machines met both marks [with 93ceb6d5](#for-080-a-thousand-verifiers-the-faults-and-many-tenants), and the two builds were not run in turn | [Resting verifiers](fleet-cost.md), [cheaper searches for room](coordinator-roofline.md) |

[The herd and `many-tenants`](where-the-time-goes.md#the-fourth-table) ran beside the first seven runs, on machines of their own. Both sets took 264 core-hours, and the first draw 8.
