# How many probes

**The problem.** In `kickoff`, 95.4% of hinted, provable checks were confirmed. Judging the same checks again with ideal
round trips showed that picking lost only 0.4%. The rest was jitter and inflation, at 0.26 points for each microsecond.
A verifier stopped after two probes that agreed within 20 µs, or else three, so a bound carried about 20 µs of jitter.

**The choice.** The pass asks for eight probes at the verifiers that hold the weakest points of a marginal proof, and the
verifier stops early at 30 ms. It gains three points of provable checks for 6 more probes a check and 5 ms at the median.

## At 9,000 checks a second

    regionlab run kickoff --scale 0.5 --seconds 25 --out DIR

Commits 7fe68a0 and 9311026 ran in turn, six times each, on a 32-core AMD EPYC virtual machine. Its host was busy, and in
most runs both commits missed 100 ms. The last pair was the only quiet one (its CPUs waited under 4 s, against 14 to 98).

| | Before, quiet pair | After, quiet pair | Before, median (range) | After, median (range) |
|---|---|---|---|---|
| Confirmed, of hinted and provable | 95.7% | **98.7%** | 94.2 (74.6 to 95.7) | 98.2 (93.9 to 98.7) |
| Confirmed, of all honest | 62.3% | **64.3%** | 61.3 (48.4 to 62.3) | 63.9 (60.8 to 64.3) |
| Wait at the peak, p50 ms | 54.3 | 59.2 | 74 (54 to 406) | 76 (59 to 136) |
| Wait at the peak, p99 ms | 98.2 | 100.8 | 159 (98 to 1,083) | 174 (101 to 357) |
| Measuring, p50 / p90 / p99 ms | 23.8 / 35.7 / 47.0 | 27.9 / 41.1 / 47.8 | | |
| Verifiers' CPU, µs a check | 1,355 | 1,374 | 1,378 | 1,398 |

The gain held in every pair. One quiet pair cannot tell a rise of 2 or 3 ms at p99 from none. A near verifier serves its
socket in turns 5 ms apart, so a probe costs a turn, however short its flight. Hence the budget is on the verifier's own
clock, and under steady load it ends an exchange at about six probes.

## Against fixed rules

    regionlab run kickoff --scale 0.04 --slow 10 --seconds 30 --out DIR
    regionlab run kickoff --scale 0.02 --slow 10 --seconds 47 --map backbone --out DIR

One run each, on a shared machine, of Northline's honest checks: about 12,000 with a hint and 1,400 without. The fixed
rules are one line in `exchange.enough`. Flight is divided by the slowdown. Each cell is **with a hint / with none**.

| Map | Rule | Confirmed, % of all | % of provable | Probes a check | Flight p99, ms |
|---|---|---|---|---|---|
| `fibre` | Two or three | 64.2 / 59.6 | 97.4 / 90.8 | 12.5 / 12.6 | 36.2 / 35.9 |
| | Always three | 64.3 / 59.1 | 97.4 / 90.1 | 15.6 / 15.7 | 37.0 / 37.5 |
| | Always six (at scale 0.02, so other provers) | 65.9 / 59.6 | 98.7 / 92.4 | 31.2 / 31.4 | 65.0 / 65.1 |
| | **Eight where marginal** | 66.3 / 59.3 | 99.1 / 90.3 | 18.3 / 12.8 | 36.1 / 37.0 |
| `backbone` | Two or three | 20.6 / 17.5 | 95.4 / 80.4 | 14.0 / 14.1 | 52.3 / 52.5 |
| | Always three | 20.6 / 17.4 | 95.0 / 81.1 | 15.6 / 15.7 | 54.3 / 54.6 |
| | Always six | 21.4 / 17.3 | 96.8 / 80.4 | 31.2 / 31.4 | 94.9 / 92.0 |
| | **Eight where marginal** | 21.0 / 17.2 | 95.6 / 79.7 | 19.3 / 14.1 | 52.5 / 52.4 |

Checks with no hint are treated as before, so their differences under the chosen rule show the noise: up to 0.7 points.

At scale 0.04 the lab's link, which had one line, ran late with more packets. Always six on `fibre` confirmed 77% of the
provable, with round trips 123 ms over the injected delay at p99. On `backbone` the chosen rule **lost**, 90.8% to 93.8%,
with 5.0 ms over against 1.4. Those were run again at half the rate for the table. More probes load the lab's link too.

## Where to ask

A throwaway model drew each probe's jitter for 30,000 hinted bettors, added 12 µs of noise, and ran the real picker and
judge. A proof's tolerance is its weakest threat's: up to 1 is fibre, and 2 is a good backbone.

| Rule | Checks asked | `fibre`, % of all | Probes | `backbone`, % of all | Probes |
|---|---|---|---|---|---|
| Two or three | | 64.65 | 12.4 | 21.59 | 13.9 |
| Always eight | | 67.17 | 41.5 | 23.12 | 41.5 |
| Four, tolerance −0.1 to 1.1 | 53% | 65.85 | 14.4 | 21.74 | 15.5 |
| Six, the same | 53% | 66.57 | 16.9 | 21.88 | 18.0 |
| Eight, the same | 53% | 66.99 | 19.4 | 21.95 | 20.5 |
| Six, 0.1 to 1.1 | 43% | 66.57 | 16.2 | 21.88 | 17.4 |
| Six, 0.1 to 0.9 | 36% | 66.55 | 15.5 | 21.68 | 16.8 |
| Six, 0.1 to 2.5, and more rivals | 73% | 66.66 | 19.4 | 22.81 | 20.2 |

Eight from 0.1 to 1 was chosen. "Marginal" turned out to be four checks in ten: the picker does not know the prover's
access delay, which spans far more than the jitter does.

## Only near the round trip that is needed

The picker cannot know a prover's access delay, but the verifier sees it after two probes. So the pass now names the round trip that
the proof needs, in three bytes taken from its deadline, and the verifier decides. A throwaway model drew every probe's jitter for
8,000 bettors, weighed as in the kick-off, on the planned fleet, with the real picker and judge under the default rule.

| Rule | `fibre`, % of all | Probes | Checks with over four at one verifier | With no hint, one look | `backbone` |
|---|---|---|---|---|---|
| Two or three | 66.0 | 12.5 | 0 | 53.9 | 22.3 |
| Always eight, within the budget | 70.8 | 34.3 | 99% | 57.6 | 25.4 |
| Eight where the picker expects a marginal proof | 70.8 | 18.6 | 39% | 53.9 | 23.0 |
| From the needed round trip to 20 µs over | 69.6 | 13.2 | 9% | 56.5 | 23.8 |
| From 20 µs under to 40 over | 70.6 | 14.4 | 18% | 56.7 | 24.4 |
| From 40 under to 40 over | 70.7 | 15.0 | 22% | 56.7 | 24.6 |
| From 40 under to 80 over | 70.8 | 16.2 | 28% | 56.8 | 24.7 |

30 under to 40 over was chosen. The margin below is needed because the threats are only samples of the border. Counting
a disc that nearly holds a threat gained 0.05 points, and was left out.
