# What the fixes of 0.5.0 cost

0.4.0 (2677648) and 39d6dd4d took turns three times on a fresh machine with 32 AMD EPYC cores, which also ran the lab. That commit has the roll call, the replicas' note and the
coordinators' marks. It lacks later fixes, among them a second scan of each request's JSON, whose cost is not measured. Each cell has the three runs in order.

| `daily --seconds 10` | 0.4.0 | 39d6dd4d |
|---|---|---|
| Wait at p50, ms | 16.2, 16.3, 16.0 | 20.8, 20.2, 20.1 |
| Wait at p99 | 44.9, 47.8, 49.1 | 53.9, 48.2, 54.1 |
| Submitting at p50 | 2.7, 2.8, 2.6 | 6.6, 6.0, 6.0 |
| Confirmed, % | 45.9, 45.9, 45.9 | 45.3, 45.8, 45.9 |

| `gameday --scale 0.5 --seconds 23` | 0.4.0 | 39d6dd4d |
|---|---|---|
| Verdicts a second at the peak of 9,003 | 8,289, 8,699, 8,977 | 7,436, 7,670, 8,282 |
| Honest checks with a verdict, % | 94.7, 96.2, 99.8 | 90.7, 91.3, 94.2 |
| Confirmed, %, where 70.4 are provable | 39.8, 46.9, 65.0 | 30.8, 37.3, 48.0 |
| Wait at p50 at the peak, ms | 429, 332, 106 | 800, 579, 406 |
| Coordinators' CPU for a check, µs | 835, 805, 786 | 1,050, 1,039, 1,022 |
| Verifiers' | 2,027, 1,927, 1,823 | 2,259, 2,231, 2,151 |
| Time that the cores waited for the host, s | 31, 64, 19 | 45, 29, 8 |

Half the peak already fills this machine with either release, so the second table shows what more CPU for a check does to a full machine, and not what a sized cluster does.
By arithmetic, the 23 machines of the published peak still have room: coordinators would use 14 of their 24 cores, and verifiers 32 of 104. That layout was not run.
The roll call and the syncs were not timed apart on this machine. [The roll call's own runs](roll-call.md) were on four shared cores.

## 18,000 a second, with the roll call

`hot-five` puts the whole peak on five verifiers, and fits on such a machine. 0.4.0 and fbebe154 took turns three times. In 0.4.0's first run the cores waited 101 s for their host, and in the others 3 to 8 s.

| `hot-five` | 0.4.0 | fbebe154 |
|---|---|---|
| Verdicts a second, of 18,036 | 11,548, 18,014, 18,014 | 17,870, 17,996, 17,952 |
| Confirmed, % | 26.4, 66.2, 66.5 | 65.6, 65.7, 63.7 |
| Wait at p50, ms | 19,270, 66, 73 | 98, 102, 101 |
| Wait at p99 | endless, 154, 161 | 308, 259, 238 |
| Coordinators' CPU for a check at the peak, µs | 312, 282, 283 | 284, 289, 285 |
| Verifiers' | 525, 497, 517 | 532, 527, 536 |

So the roll call keeps the rate, and stays. Its CPU grows with the number of verifiers that are called, and not with the checks.

## Checks that go unanswered

The share of honest checks that got a verdict, in three turns each. The aim was no fewer than with 0.4.0.

| Scenario | 0.4.0 | 0.5.0 | Its commit |
|---|---|---|---|
| `failover` | 97.68, 97.67, 97.60% | 97.08, 97.64, 97.39% | 970c74e3 |
| `hot-five --seconds 40` | 99.94, 99.89, 90.01% | 99.74, 99.65, 99.02% | 66702f50 |
| `long-links`, beside the next | 99.95, 100, 100% | 100, 100, 100% | 970c74e3 |
| `zone-returns` | 100, 100, 100% | 100, 100, 100% | 970c74e3 |

The first two miss it, by up to 0.9 points, apart from one run of 0.4.0 on a busy host. In `failover` every check that got a challenge got its verdict, with over 55,000 in flight. In `hot-five` the rest were told that the verifiers were full.
An earlier try ran `failover`, `long-links` and `zone-returns` at once. That filled the machine, and `failover` ranged from 86 to 96% with 0.4.0 and from 80 to 95% with 66702f50.
