# Release 0.4.0 on one machine

Each series had a fresh virtual machine with 32 AMD EPYC cores, which also ran the lab. The two releases took turns three times, each with its own lab.
Commands follow `bin/regionlab run`, and times are in ms. **The code changed between series, and admission and the leader's pace changed after most of them.**

## Against 0.2.0 (be0b932)

| a6631f7 | 0.2.0 | Now | Target |
|---|---|---|---|
| `planned --scale 0.5 --seconds 25`: p99 at the peak | 658, 209, 279 | 410, 152, 96 | No worse: met |
| Refused, % | 0, 0, 0 | 0.21, 0, 0 | |
| A coordinator's CPU for a check, µs | 468, 470, 476 | 542, 562, 579 | |
| `one-core`: refused, % | 72.8, 71.0, 72.3 | 73.6, 72.9, 66.9 | No more: a tie |
| p99 of the checks that got a verdict | 175, 217, 238 | 199, 166, 156 | No worse: met |
| Submitting in the flood, p99 | 67, 68, 67 | **155, 99, 115** | |

The host was busy in the first pair. In the other two it took more time from 0.2.0, which flatters this release.
In the flood, submissions waited in the coordinator's queue for 23 to 30 ms at p50, and 89 to 157 at p99.

The next two scenarios kept all their faults, closer together. `failover` lasted 42 s, with faults at 11, 18, 25, 31 and 37 s.
`hot-five` lasted 38 s, with its peak from 5 s and faults at 10, 16, 22, 28, 31 and 32 s. Both met their targets.

| 6ba01fd | 0.2.0 | Now |
|---|---|---|
| `failover`: no verdict, % | 7.2, 5.7, 4.9 | 3.9, 3.7, 4.0, while all coordinators were down |
| p99 outside faults | Endless twice, and 143 | 45, 41, 49 |
| `hot-five --scale 0.6`: refused, % | 22.9, 23.0, 23.0 | 0, 0, 0 |
| p99 outside faults | 79, 80, 77 | 61, 59, 60 |
| A coordinator's CPU for a check, µs | 322, 327, 313 | 414, 410, 412 |

## Against 0.3.0 (dc26c7f)

| 4f746af | 0.3.0 | Now | Target |
|---|---|---|---|
| `thin-ledger --scale 1.2 --seconds 35`: verdicts a second in the rush | About 4,900 | **About 3,650** | |
| The worst second from 17 to 30 s | 4,500, 4,800, 4,700 | 3,100, 3,200, 3,200 | 85% of capacity: borderline |
| The worst p99 of those seconds | 183, 100, 109 | 286, 375, 306 | 300: missed twice |
| Elections | None | One, as the stall ended | None from load: met |
| The small tenant's checks with no verdict, of 752 | 1, 2, 1 | 5, 3, 3 | 1%: met |
| `overload --seconds 31`: fall in the confirmed share of provable verdicts, points | 4.9, 4.4, 4.3 | 2.7, 2.1, 2.5 | 2: missed |
| Verdicts a second in the flood | 8,500, 9,100, 8,900 | **8,400, 7,700, 7,900** | |
| `daily --seconds 10`: p50 | 16.7, 16.7, 16.2 | 15.5, 16.0, 15.4 | 14: missed |
| Asking, p99 | 2.8, 3.3, 2.5 | **28, 23, 19** | |
| `gameday`, for 11 s at 1,800 a second: submitting, p50 (`bare` 1.1 to 1.2) | 4.5, 4.1, 4.0 | 3.7, 3.9, 3.8 | Twice `bare`: missed, at 3.3 |
| That with `--single-asks --unbatched`: the wait at p50 | 21.2, 21.4, 21.0 | 20.9, 20.2, 20.7 | No slower: met |

The thin link carries a quarter fewer verdicts. Its rate allows 788 bytes for each copy of a verdict now, and 587 with 0.3.0.
The likely cause is that [records are no longer compressed](compact-record.md), but their sizes were not measured in this run.

At 1,800 a second, a submission spent 1.0 ms in the stage `gather`, against 0.08 with 0.3.0. In one run of `daily` on a busy machine,
the slow asks came in the first 0.4 s, probably while streams opened.

| `go test ./internal/verifier -run - -bench Browsers -benchtime 1x`, e35401a | Most exchanges a second on one core | Ratio, with a target of 1.6 |
|---|---|---|
| 0.3.0 | 2,263, 2,315, 2,482 | |
| New browsers | 2,084, 2,476, 2,406 | 1.0 |
| Resumed handshakes | 3,095, 3,255, 4,075 | 1.4 |
| Kept connections | 5,631, 5,280, 5,731 | 2.4 |

## Delay and zones

| | Result | Target |
|---|---|---|
| `long-links`, e35401a | All 300,764 honest checks got a verdict, in each of three runs | Met |
| One coordinator's round trip grows by 200 ms, at 700 checks a second, c1221c4 | All 14,000 got a verdict, in one run on a busy machine | Met |
| `zone-returns`, e35401a | **An outage.** From a second after the return, almost no check got a verdict. Of the whole run, 52, 53 and 55% did | 99.9%: missed |
| `zone-returns`, f589dc0 | **82, 89 and 76%** got a verdict, and some waited 8 to 12 s | Missed |
| `zones --scale 0.3`, for 30 s with only the zone's cut, f589dc0 | Verdicts paused for 468 ms. Just after the return, 34 of 146,026 asks were told that verifiers were full | 600 ms: met. None refused: missed |

`zones` has one result, since five other runs passed the time limit that we had set. A saturated coordinator's CPU was not measured.

A follower may catch up at 512 KiB a tick, which is many times the 14 Mbit/s of `zone-returns`. These variants ran once each, at the same time, on a busy machine.

| `zone-returns` | Got a verdict | The longest waits |
|---|---|---|
| 0.3.0 | 99.3% | About 1 s |
| f8184ea, catching up at 2 KiB a tick, or 16 when idle | 64% | 30 s |
| f8184ea, with messages of 32 KiB in place of 256 | 68% | 14 s |
| f8184ea, with both | 93% | About 1 s |
