# What the fixes of 0.7.0 cost a check

    bin/regionlab run gameday --scale 0.3 --seconds 27 --out out/run

Three runs each, in turn, on 32 AMD EPYC cores of their own. No cheater passed.

| | 217042ec | c16e9845 |
|---|---|---|
| The cores' wait for their host, s | 35.7, 3.1, 3.1 | 7.9, 0.5, 6.1 |
| Coordinators' CPU a check, µs | 1,013, 1,059, 1,033 | 1,055, 1,056, 1,063 |
| Replicas' | 312, 429, 427 | 413, 443, 424 |
| The wait at p50, ms | 212, 40, 40 | 43, 35, 44 |
| At p99 | 700, 85, 83 | 103, 72, 94 |
| Missed in a million | 2,286, 0, 0 | 0, 0, 0 |
| Provable that were confirmed | 84.2, 98.7, 98.7% | 98.6, 98.9, 98.5% |

The coordinators' median is 2% higher, which is inside the first column's range. The waits follow the host's, and do not rank the two.

Three more pairs, with bd9b0fa2, met a busier host:

| | 217042ec | bd9b0fa2 |
|---|---|---|
| The cores' wait for their host, s | 16.0, 8.8, 27.8 | 139.4, 24.7, 7.8 |
| Coordinators' CPU a check, µs | 1,066, 1,067, 1,003 | 996, 1,051, 1,059 |
| The wait at p99, ms | 514, 116, 112 | 756, 353, 93 |
| Missed in a million | 460, 0, 0 | 1,925, 88, 0 |

Three more, with c2f809fe, which checks each verifier's clock in its roll call and looks for each ask's plan:

| | 217042ec | c2f809fe |
|---|---|---|
| The cores' wait for their host, s | 4.1, 36.8, 11.8 | 3.9, 7.6, 2.9 |
| Coordinators' CPU a check, µs | 1,048, 1,055, 1,045 | 1,081, 1,070, 1,075 |
| Replicas' | 407, 327, 403 | 435, 429, 436 |
| The wait at p99, ms | 246, 305, 130 | 82, 92, 81 |
| Missed in a million | 0, 33, 0 | 0, 0, 0 |
| Provable that were confirmed | 96.2, 96.5, 98.1% | 98.7, 98.6, 98.6% |

The coordinators' median is 2.6% higher, and outside the first column's range. Longer waits make larger batches, so some of that may be the host's too. An earlier set, with 23ee1557, is void: its cores waited for 555 to 2,734 s, and both programs missed most checks.
The lab's provers have a fixed time to sign, so no run shows what it costs that the Go prover no longer signs ahead.

Three more, with e50ab226, which encrypts the copy of each write and keeps less unsent in its sockets:

| | 217042ec | e50ab226 |
|---|---|---|
| The cores' wait for their host, s | 46.0, 26.2, 2.1 | 31.2, 13.6, 3.1 |
| Coordinators' CPU a check, µs | 1,046, 1,014, 1,041 | 1,020, 1,045, 1,066 |
| Replicas' | 289, 369, 422 | 345, 392, 432 |
| The wait at p99, ms | 1,004, 122, 82 | 156, 133, 90 |
| Missed in a million | 7,195, 0, 0 | 0, 0, 0 |

The coordinators' median is 0.4% higher. In the one quiet pair, coordinators and replicas each took 2.4% more.

Three more, with a212d8c7, which has every change to a check's path that 0.7.0 has:

| | 217042ec | a212d8c7 |
|---|---|---|
| The cores' wait for their host, s | 16.4, 1.2, 1.2 | 2.0, 0.7, 2.8 |
| Coordinators' CPU a check, µs | 1,047, 1,025, 1,027 | 1,026, 1,042, 1,037 |
| Replicas' | 354, 428, 428 | 415, 440, 421 |
| The wait at p99, ms | 394, 78, 82 | 86, 72, 89 |
| Missed in a million | 318, 0, 0 | 0, 0, 0 |
| Provable that were confirmed | 94.3, 98.8, 98.8% | 98.7, 96.8, 98.6% |

The coordinators' median is 1% higher, and inside the first column's range.

The same two played `cheaters` and `copies-and-liars` at full scale, in turn. Neither confirmed a cheater or missed a check. These are the shares of the provable that were confirmed.

| | 217042ec | a212d8c7 |
|---|---|---|
| `cheaters` | 96.7, 94.0, 97.3% | 97.2, 94.6, 97.2% |
| `copies-and-liars` | 98.4, 98.4, 98.3% | 98.4, 98.3, 96.3% |

One run of each program in `cheaters`, and one of the release's in `copies-and-liars` and in `gameday`, lost two or three points. That was not traced.

The costs in availability are in the changelog, and in [the binding proof](binding-proof.md).
