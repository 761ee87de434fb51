# What the fixes of 0.5.1 cost

0.4.0 (2677648) and the commit that each table names took turns three times on a fresh machine with 32 cores, which also ran the lab. So the differences include [those of 0.5.0](performance-0.5.0.md).
Each cell has the three runs in order.

## Cheaters and honest provers

No cheater was confirmed, and every honest check got a verdict.

| Scenario | Figure | 0.4.0 | 9d3905f3 |
|---|---|---|---|
| `cheaters` | Honest checks confirmed, % | 45.84, 46.16, 46.23 | 46.06, 44.83, 46.07 |
| | Wait at p50, ms | 20.4, 18.4, 18.1 | 30.1, 31.1, 29.5 |
| `copies-and-liars` | Honest checks confirmed, % | 57.37, 57.33, 57.24 | 56.37, 57.21, 57.28 |
| | Wait at p50, ms | 16.1, 16.0, 16.1 | 21.8, 21.3, 21.4 |

## Checks that go unanswered

The aim was that no more honest checks go without a verdict than with 0.4.0, which 0.5.0 missed in these two scenarios. Every check that got a challenge got its verdict.
In 0.4.0's first turn the cores waited 55 s for their host, and in the others 6 to 15 s.

| Scenario | Figure | 0.4.0 | c19a8401 |
|---|---|---|---|
| `failover` | Honest checks with a verdict, % | 97.18, 97.61, 97.53 | 98.14, 98.02, 98.18 |
| | Wait at p50, ms | 25.9, 18.6, 18.6 | 29.4, 31.5, 32.0 |
| `hot-five --seconds 40` | Honest checks with a verdict, % | 98.88, 99.66, 99.36 | 99.82, 99.98, 99.82 |
| | Verdicts a second at the peak of 18,052 | 17,782, 17,991, 17,917 | 18,035, 18,045, 17,962 |
| | Confirmed, % | 69.19, 70.55, 69.10 | 68.25, 68.69, 68.26 |
| | Wait at p50 at the peak, ms | 81, 69, 90 | 130, 89, 125 |

`daily`, `gameday`, `long-links` and `zone-returns` were not timed again.
