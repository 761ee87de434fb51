# The peak on separate machines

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
