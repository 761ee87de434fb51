# The backends' side of a check

The clients' engineer, a model, did this work. In [the second whole herd](where-the-time-goes.md) the load cost 1,249 µs a check and the proxies 495, one starved load machine made the whole tail, and checking the run took minutes.

| On virtual machines, at the peak | Before: 20 load hosts, 61,000 a second | After: 4 load hosts, 37,000 a second |
|---|---|---|
| The load, µs a check | 1,249 | 404 |
| The proxies | 495 | 129 |
| The generator's lateness at p99, ms | 3,920 | 7.9 |

**That is no timing of the code.** Each is one run on other machines, and the second, of half a herd at d28a2702, also has fuller hosts and [cheaper stations](lab-lines.md). At equal rates the generator is only 1.4 to 1.5 times cheaper, where the aim was three.

## The client and the generator

A check moves about 6 KB. Encrypting and copying that, its JSON and base64, and four switches of goroutine should take about 20 µs, and the lab's key and position 15 more.

`go test ./lab/load -run - -bench 'Backend|NoClient|Generator' -benchtime 1x -cpu 4` plays against four canned coordinators in another process, with no verifiers. These are µs of CPU a check, in three runs in turn on a quiet machine whose host took under 0.2%.

| | 5,000 a second | 20,000 | p50 wait at those, ms |
|---|---|---|---|
| A backend that only sleeps | 82 to 88 | 37 to 40 | |
| A backend with the client of 74404934 | 347, 338, 291 | 143, 149, 147 | 47.1, 51.1 |
| With that of b28f9519, which users get | 267, 286, 279 | 124, 118, 125 | 47.4, 49.6 |
| The same without generated JSON | 294, 301, 297 | 138, 135, 135 | |
| Without a stream's turns | 295, 295, 296 | 137, 134, 132 | 47.0, 48.4 |
| Without gathering a message's pieces | 262, 263, 267 | 121, 117, 118 | |
| The generator of 74404934 | 338, 321, 281 | 166, 173, 159 | 53.4, 54.7 |
| That of b28f9519, with its client | 213, 207, 216 | 121, 116, 123 | 55.1, 56.5 |
| The same without turns for arrivals, which only the lab has | 258, 254, 252 | 138, 128, 144 | 54.3, 55.1 |

So the client alone went from 254 to 193 µs, and from 109 to 85. On four crowded cores at 20,000 a second the old client took 130 and 231 µs, with a p50 of 0.4 and 8.9 s. The new one took 76 and 79, with 0.09 and 0.16 s.

- **Turns.** A stream with eight calls unanswered sends once a millisecond. That adds up to 1 ms to a call. With 64 callers in a closed loop, which only wait, it made 5,474 and 5,213 checks a second against 5,927 and 6,206, on a very crowded machine.
- **Gathering** shows no gain in CPU on loopback. The WebSocket library writes every 4 KiB by itself, and it is kept for links where packets are dear. Counts of packets were spoilt by the crowding: 0.57 and 0.29 a check without it, and 0.43 and 0.36 with it.
- **The heap.** Load hosts let it grow to 2 GB, and the profile showed page faults all over. They now use 256 MB, which they touch before the start. Their peak fell from 1,900 MB to 650. This was not timed by itself.
- Idle players waited on one channel. With thousands of them, shrinking their stacks took 30% of a starved process. Each now has its own.

**What stands in the way.** A backend that does nothing costs 85 µs a check here, all in waking threads. On one thread the generator costs 96 µs at 10,000 a second, on two 134, and on four 165. So use few and full load hosts.
Beyond that the profile is flat: JSON 16%, the scheduler 10, the subject's key 10, allocation 9, contexts 7, system calls 7. Three times would need calls without goroutines, which is not the client that users have.

Wrong guesses: that JSON was the lever, when the library's reader is only 1.8 times slower on a verdict, which is mostly one long string. And Go's profiler samples on the kernel's tick, so it misplaces work that is done each millisecond. `perf` at 2,503 Hz does not.

## A starved load host

| Option | Why, or why not |
|---|---|
| Hosts claim lots of checks from the first | A round trip for each lot, and a small tenant would be played by every host. |
| Hosts agree among themselves | One that is frozen stops all, or its checks are dropped or doubled. |
| **The first host deals each 250 ms, 750 ms ahead** | Built. Only it was. Each host keeps a stretch of the subjects, which shrinks while it is late or silent. |

The checks are exactly those of one generator, and their waits count from when they were due. With one of three hosts stopped for 63% of every 200 ms, it played 642 of 7,390 checks, and the lateness at p90 fell from 63 ms to 0.5.
Its p99 fell only from 123 to 80, since that host keeps a thirty-second of a share, and its open checks cannot move. If the first host itself stalls for over 750 ms, all are late.

## Proxies

With real zones, the ledger's links passed proxies only so that they could be cut.

| A cut by | Why, or why not |
|---|---|
| The operator's partition | The run could not say when it was in force. |
| nftables | It needs root, and its rules outlive a part that is killed. |
| **A filter on the nodes' own sockets** | Built. The lab reaches its children's sockets with `pidfd_getfd`. Both ends drop, and TCP backs off as on a real network, which the proxies spared it. |

The other proxies add the map's distance to verifiers and backends, so they stay. Most of their cost was waking: two processes on each host, 10,000 times a second each. There is now one, with turns of 0.5 ms.
On loopback at 400 checks a second they went from 757 and 658 µs to 359 and 351, and their lateness at p99 from 0.2 ms to 0.55. A backend in a zone's own town still passes one.
On machines a commit's p99 was then 107 ms through a zone's cut, where it had been 511, but at 37,000 a second and with other changes to the ledger.

## Reading verdicts back

**In checking a run, the lab was the limit,** by this count and not by a profile. 2.07 million checks took 82 s, which is 320 µs each on eight cores. Judging whether it was provable takes [250](lab-streaming.md) unless its prover has been seen, and the rest is mostly a stock library's check of the token.
Each load host now judges its own checks as it hands them over. That has not been timed on machines. The token's check stays, since it must use none of the product's code, so expect about 50,000 a second from eight cores.

**In the feed, the product was.** Its steps ran one after another, it decoded each record twice, and it wrote and read JSON by reflection. The least is about 12 µs of the worker's for a verdict: 4 to decode, 4 for the claims' hashes, 2 for JSON and 2 to compress.

| `-bench Compare -verdicts 150000`, all on four crowded cores, in turn | b0147983 | 1dcf91db |
|---|---|---|
| The feed, verdicts a second | 20,800, 29,800, 31,100 | 60,900, 42,900, 46,200 |
| Its reader's CPU, µs for each | 26, 23, 22 | 7, 10, 8 |
| One reader of `/v1/audit`, whose pages are now signed on several cores | 8,900, 10,100, 10,800 | 18,200, 15,800, 14,500 |

That is about 1.6 times, where the aim was several. It is over the target of 18,000 and under the herd's largest tenant. No checks ran beside it.

Generated JSON and zstd alone gave the feed 31,300 to 34,500 a second, against 23,400 to 28,200 just before. Decoding once, and encoding while the ledger's next page is read, then gave 38,900 to 41,500.
Asking for several of the ledger's pages at once was written and dropped untimed: its throttle cuts pages by bytes, so where the next begins is unknown.
What is left is serial: compressing a page, 4 µs, and the reader's decoding before it can ask again, 7. The worker still has the lowest priority, so the feed takes nothing from checks, and slows down when they fill the cores.

## Moving checks under load

Real processes on four shared cores: one replica, four coordinators, and backends in Go, Node and Java at 1,400, 320 and 320 checks a second, with no reports and no distances. One run each, unless more are given. The host's share was not recorded.

| Event | Checks over 1 s, and the slowest | Busiest coordinator, in shares |
|---|---|---|
| Two coordinators are added to two | 0 of 84,576; 29 ms | 2.51, and 1.26 after 10 s |
| Four behind nginx are restarted in turn | 0 of 169,517; 127 ms | 2.0, then 1.35 after 26 s and 1.06 after 31 |
| Two fall silent | 0 of 48,614; 181 ms | 1.25 afterwards |
| One is stopped for 63% of the time | 0 of 44,750; 87 ms | 1.32 |
| For 96 to 98%, in three runs | 0 of 133,044; 845 ms in one run, which is not explained, and 275 and 209 | 1.42 to 1.47 |
| Two are cut off from the ledger, but not from the backends | **4 in Go, 2 in Node and 21 in Java**, of 36,412; 1.5 s | |
| The same, once Java hedged | 4, 2 and 1 | |
| The same, once hedges passed over a stalled coordinator | 0 of 36,545, and 0 of 36,727; 133 ms | |

A zone that has lost the ledger still answers pings and asks. So a hedge went to the nearest coordinator that had been heard, which was the slow one's neighbour. Now it avoids one that has had calls of that kind for 50 ms and finished none.
A client with so few calls that it has sent the neighbour none can still lose one there.

| Two coordinators, one replica, very crowded cores | Ask, one caller, µs | Submission | The client's CPU with 64 callers, µs a check |
|---|---|---|---|
| Plain HTTP, from Go | 244 | 844 | 229, 222 |
| Go before, and now | 264, 158 | 1,102, 692 | 101, 97; and 90, 78 |
| Node | 257 | 956 | 90, 105 |
| Java before, and now | 293, 329 | 1,090, 1,178 | 148, 289; and 201, 182 |

The waits differ by less than a millisecond, so the worst gap was Java's lack of hedging. It still costs twice what Go does.
