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
