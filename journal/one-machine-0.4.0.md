# Release 0.4.0 on one machine

Each series had a fresh virtual machine with 32 AMD EPYC cores, which also ran the lab. The two releases took turns three times, each with its own lab.
Commands follow `bin/regionlab run`, and times are in ms. The final figures follow the changes to admission, the leader's pace and catching up.
The earlier figures come from other machines of the same kind. The old release's figures are from the final series.

## Against 0.3.0

Two small fixes to admission, ba93ab5 and 20e86d7, came after this series. The host was busy during the first run of 01e3baf.

| | 0.3.0, dc26c7f | Earlier, 4f746af | Final, 01e3baf | Target |
|---|---|---|---|---|
| `thin-ledger --scale 1.2 --seconds 35`: verdicts a second from 17 to 30 s | About 4,800 | About 3,650 | **About 3,550** | |
| The worst of those seconds | 4,500, 4,400, 4,700 | 3,100, 3,200, 3,200 | 3,500, 3,500, 3,500 | 85% of its own capacity: met |
| The worst p99 of those seconds | 169, 180, 149 | 286, 375, 306 | 172, 161, 183 | 300: met |
| Verdicts in second 15, just after the stall | 3,300, 2,400, 3,200 | 1,100 to 2,200 | **900, 1,500, 1,100** | |
| Elections, all as the stall ended | 0, 1, 0 | 1, 0, 0 | 1, 0, 1 | None from load: met |
| The small tenant's checks with no verdict, of 752 | 1, 2, 3 | 5, 3, 3 | **11**, 2, 7 | 1%: missed once |
| `overload --seconds 31`: fall in the confirmed share of provable verdicts, points | 4.4, 5.4, 4.6 | 2.7, 2.1, 2.5 | 3.7, 1.9, 2.5 | 2: missed |
| Verdicts a second in the flood | 8,700, 8,300, 8,800 | 8,400, 7,700, 7,900 | **7,400, 7,900, 8,200** | |
| `daily --seconds 10`: p50 | 16.8, 16.9, 16.0 | 15.5, 16.0, 15.4 | 16.0, 16.3, 15.7 | 14: missed |
| Asking, p99 | 3.4, 2.8, 2.7 | 28, 23, 19 | **22, 22, 25** | |
| `gameday`, for 11 s at 1,800 a second: submitting, p50 (`bare` 1.1 to 1.3) | 4.2, 4.4, 4.4 | 3.7, 3.9, 3.8 | 3.0, 3.0, 3.1 | Twice `bare`: missed, at 2.6 |
| That with `--single-asks --unbatched`: the wait at p50 | 21.0, 21.2, 21.1 | 20.9, 20.2, 20.7 | 20.1, 19.6, 20.2 | No slower: met |

The thin link carries a quarter fewer verdicts. Its rate allows about 810 bytes for each copy of a verdict now, and 600 with 0.3.0.
The likely cause is that [records are no longer compressed](compact-record.md), but their sizes were not measured in this run.
In second 15, p99 was 690 to 910 ms with both releases.

At 1,800 a second, a submission spends 0.4 ms in the stage `gather`, against 1.0 earlier and 0.09 with 0.3.0. In one run of `daily` on a busy machine,
the slow asks came in the first 0.4 s, probably while streams opened.

| `zone-returns` | 0.3.0, dc26c7f | Earlier, e35401a | Earlier, f589dc0 | Final, 01e3baf | Target |
|---|---|---|---|---|---|
| Got a verdict, % of 6,100 | 99.5, 99.4, 99.1 | 52, 53, 55 | 82, 89, 76 | 100, 100, 100 | 99.9: met |
| The pause at the cut | 618, 625, 577 | | | 502, 483, 508 | 600: met |
| The wait at p50 | 56, 55, 55 | | | **109, 109, 109** | |
| The wait at p99 | 1,222, 1,219, 1,265 | | | 427, 442, 472 | |

The median wait is twice that of 0.3.0, because submitting takes 94 ms against 48. We did not look for the cause.

In the earlier commits, a follower could catch up at 512 KiB a tick, which is many times the link's 14 Mbit/s. On f8184ea, in one run each on a busy machine,
64% got a verdict with a pace of 2 KiB a tick, 68% with messages of 32 KiB in place of 256, and 93% with both. Catching up now follows the queue on the feeder's link.

## Against 0.2.0

| | 0.2.0, be0b932 | Earlier, a6631f7 | Final, 1632da0 | Target |
|---|---|---|---|---|
| `planned --scale 0.5 --seconds 25`: p99 at the peak | 496, 150, 458 | 410, 152, 96 | 209, endless, 122 | No worse: met by the median, but see below |
| Refused, % | 0, 0, 0 | 0.21, 0, 0 | **0.05, 1.28**, 0 | |
| Confirmed, % of provable verdicts | 72.4, 96.2, 80.3 | 86.1, 96.3, 97.9 | 95.3, 86.7, 97.2 | |
| A coordinator's CPU for a check, µs | 480, 485, 491 | 542, 562, 579 | **565, 568, 552** | |
| `one-core`: refused, % | 71.0, 73.1, 75.0 | 73.6, 72.9, 66.9 | 72.5, 72.7, 72.2 | No more: met, as a tie |
| p99 of the checks that got a verdict | 202, 218, 202 | 199, 166, 156 | 133, 166, 157 | No worse: met |
| Submitting in the flood, p99 | 62, 68, 69 | 155, 99, 115 | **85, 116, 86** | |
| Confirmed, % of provable verdicts | 99.2, 99.2, 99.2 | 97.9, 97.9, 98.0 | **97.9, 98.0, 97.9** | |
| Time that the machine's cores waited for the host, s | 25, 7, 62 | 52, 9, 2 | 9, 26, 2 | |

The p99 of `planned` follows the time that the host took, and it took more from 0.2.0. Where that time was alike, p99 was 209 against 150, and endless against 496.
So these runs do not show that either release is faster. A p99 is endless when over 1% get no verdict. All refusals in `planned` said that verifiers were full.

In the flood of `one-core`, submissions waited in the coordinator's queue for about 10 ms at p50, and 69 to 89 at p99. Earlier it was 23 to 30, and 89 to 157.

## Not repeated on the final code

The next two scenarios kept all their faults, closer together. `failover` lasted 42 s, with faults at 11, 18, 25, 31 and 37 s.
`hot-five` lasted 38 s, with its peak from 5 s and faults at 10, 16, 22, 28, 31 and 32 s. Both met their targets.

| 6ba01fd | 0.2.0 | This release |
|---|---|---|
| `failover`: no verdict, % | 7.2, 5.7, 4.9 | 3.9, 3.7, 4.0, while all coordinators were down |
| p99 outside faults | Endless twice, and 143 | 45, 41, 49 |
| `hot-five --scale 0.6`: refused, % | 22.9, 23.0, 23.0 | 0, 0, 0 |
| p99 outside faults | 79, 80, 77 | 61, 59, 60 |
| A coordinator's CPU for a check, µs | 322, 327, 313 | 414, 410, 412 |

| `go test ./internal/verifier -run - -bench Browsers -benchtime 1x`, e35401a | Most exchanges a second on one core | Ratio, with a target of 1.6 |
|---|---|---|
| 0.3.0 | 2,263, 2,315, 2,482 | |
| New browsers | 2,084, 2,476, 2,406 | 1.0 |
| Resumed handshakes | 3,095, 3,255, 4,075 | 1.4 |
| Kept connections | 5,631, 5,280, 5,731 | 2.4 |

| | Result | Target |
|---|---|---|
| `long-links`, e35401a | All 300,764 honest checks got a verdict, in each of three runs | Met |
| One coordinator's round trip grows by 200 ms, at 700 checks a second, c1221c4 | All 14,000 got a verdict, in one run on a busy machine | Met |
| `zones --scale 0.3`, for 30 s with only the zone's cut, f589dc0 | Verdicts paused for 468 ms. Just after the return, 34 of 146,026 asks were told that verifiers were full | 600 ms: met. None refused: missed |

`zones` has one result, since five other runs passed the time limit that we had set. A saturated coordinator's CPU was not measured.
