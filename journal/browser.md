# What a browser costs

Bettors use browsers. Whatever a prover spends between a probe and its answer counts as distance, at 1 km for 10 µs, and on
the planned fleet a kilometre costs about one bettor in a hundred. Machines are virtual AMD EPYC of family 26, on shared hosts,
unless a row says otherwise.

## The verifier

At 3cd03fd each connection had a goroutine of `net/http`. Handshakes were not counted as load, and the clock was read after the
goroutine had waited its turn. Offered 1,500 browsers a second, one core of family 25 signed round trips 0.2 s too long, said
that it was idle, and refused nobody.

| Option | Outcome |
|---|---|
| Keep the goroutines, and time handshakes | Not built. The scheduler and the collector stay uncounted, and nothing puts open exchanges before new ones. |
| Believe every receive stamp of a stream | Unsound. `TestAnEndThatCameEarly…` shows the kernel dating a late signature by an earlier segment. |
| **A loop for each core, with `crypto/tls` in coroutines, and stamps checked by `TCP_INFO`** | Kept. |
| A TLS server of our own | Not built. By the profile it would save about a third, which is what 4,000 a second lacks. That does not pay for owning a TLS stack. |

`go test ./internal/verifier -run - -bench Browsers -benchtime 1x`, on one core of family 25, three runs each in turn:

| | Offered a second | Measured a second | Added at p99 | Memory |
|---|---|---|---|---|
| 3cd03fd | 1,000 | 915 to 1,003 | 8 to 44 ms | 23 to 35 MiB |
| 3cd03fd | 1,500 | 30 to 430 | 204 to 283 ms | 100 to 116 MiB |
| 3cd03fd | 4,000 | 0 | | 191 to 196 MiB |
| 796cd42 | 30 | all | 44 to 84 µs | 17 MiB |
| 796cd42 | 4,000 | 1,913 to 2,254 | 28 to 33 µs | 47 MiB |
| 796cd42 | 12,000 | 1,329 to 1,814 | 31 to 35 µs | 46 MiB |

On three hosts of family 26, a saturated core measured 1,590 to 3,026 a second, with a median of about 2,450. 3cd03fd reached
1,528 at best. **The aim of 4,000 is missed.** When idle, those hosts added 28 to 206 µs at p99, since a sleeping core is slow
to send. Four cores took 6,000 a second at 80% load. Where the provers themselves ran out of cores, at 12,000 a second on 7 or
8, two runs of four finished few exchanges or none.

Half of the time is the TLS handshake (X25519 22%, ECDSA 6%), about 30% system calls, and 10% the exchange's own signatures. The
collector took 8% until a busy verifier was given 24 MiB of untouched heap.

## The browser

A throwaway server timed Chromium 156 over loopback, with kernel stamps and a given pause between an answer and the next probe.
The cells are the second fastest answer in µs, at the median of 20 connections.

| Worker | Pause | Of 3 probes | Of 8 | Of 16 |
|---|---|---|---|---|
| Sleeps | 0.3 ms | 478 | 365 | 331 |
| Spins | 0.3 ms | 404 | 301 | 272 |
| Spins, and does not sign | 0.3 ms | 278 | 221 | 209 |
| Spins | 2.5 ms | 603 | 489 | 461 |
| Spins, with WebSocketStream | 0.3 ms | 441 | 325 | 303 |
| Spins, with WebTransport | 0.3 ms | 390 | 318 | 301 |

So the 70 km of 3cd03fd, measured on a busy machine, divide roughly thus: 6 for the verifier's waking and TLS, 13 for a browser
that is still cold at its third probe, 7 for WebCrypto's signing, and 20 for the passage through the network process and the
renderer. Threads that have slept for milliseconds add up to 20 more, so far discs grow most.

| Tried, with `regionlab browser planned` | Result |
|---|---|
| 8 probes, and then 15 | 34 km on the nearest disc and then 30, and 3 more bettors in 100. Kept, as 16 that the hello asks for. |
| Signing junk while it waits; near verifiers first or in turn; prepared buffers and late closing | 31 to 33 km each, against 31. Dropped. |
| Filler messages, to keep the network thread awake (throwaway server only) | 3 km with a short pause, 10 with a long one. Dropped: a verifier would read 25 more messages, and lose the stamp of any answer that met one. |
| Signing with a nonce drawn ahead | Not built. It could save 7 km, but a script would hold the key. |

Earlier, on a busy machine, waiting for every handshake before the first hello took 40 km off a far disc, and spinning took 15
to 30 off the nearest. Both stay. Commit e9908c9 has those variants.

| `regionlab browser planned`, default rule | Bettors | Confirmed | Nearest disc, km added, p50 / p90 | Others | Measuring, ms, p50 / p99 |
|---|---|---|---|---|---|
| Go over UDP | 1,000 | 55.7% | 11 / 18 | 12 / 19 | 15 / 40 |
| Chromium 156 | 1,000 | 30.6% | 30 / 40 | 37 / 63 | 40 / 84 |
| Chromium, `--fresh` | 300 | 30.7% | 31 / 47 | 41 / 73 | 40 / 85 |
| Chromium, with 3cd03fd's prover | 300 | 19.0% | 43 / 75 | 50 / 99 | 40 / 89 |
| Firefox 153 | 300 | 5.3% | 104 / 263 | 128 / 441 | 61 / 106 |

Chromium adds 19 km more than the Go prover to the nearest disc, and 25 to the others. Firefox's signing alone takes about 30 km.
A real laptop wakes its cores differently from a virtual machine, and none was measured.

## WebTransport

Commit 468ae06 has it: datagrams on `quic-go`, an endpoint for each remote address so that no connection can migrate, and a pinned
hash of a self-signed certificate.

| 200 bettors, 8 probes | WebSocket | WebTransport |
|---|---|---|
| Confirmed in Chromium | 30.5% | 32.0% |
| Nearest disc, km added, p50 / p90 | 32 / 48 | 34 / 53 |
| Measuring, ms, p50 / p99 | 40 / 82 | 81 / 132 |
| Chromium's CPU for a check | 81 ms | 89 ms |
| The verifier's CPU at 500 a second, six runs | 558 to 735 µs | 1,092 to 1,874 µs |
| Firefox | Works | Opened one session of five. The cause was not found. |

WebSocket was kept. Pinned hashes worked in both browsers and would spare verifiers their public certificates, but only
WebTransport has them. It also needs UDP, so WebSocket and its certificates would have had to stay as the fallback.

## Under load

The lab's browsers shake hands as real ones do, but answer as fast as a native program.

| Run | Where | Result |
|---|---|---|
| `browsers`, three runs | One machine, family 25 | Of 12,088 asks a second, 1,420 to 1,450 got verdicts and the rest retry-later. 94.8, 94.9 and 96.1% of the provable with a verdict were confirmed, against an aim of 95. The small tenant got every verdict. The product added 29 to 48 µs at p99, and the five verifiers held 200 MB together. |
| `planned --browsers` | 96 machines, 768 cores | 18,057 verdicts of 18,062 a second, and none refused. Verifiers used 80 cores, and the busiest 1.3. The wait was 104 ms at p50 and 374 at p99. The tunnels between machines added 5 ms to a round trip, so 0.1% were confirmed. |
| The same, `--slow 30 --seconds 40` | The same | 17,891 a second. 12 ms were added, so 35% of the provable were confirmed. Under light load it was 91%. |
| `hot-five --browsers`, at full rate, and at 0.35 slowed 30 times | 8 cores for each verifier | **Not held.** 3,900 to 4,700 verdicts a second, with 16 to 23 ms added, and 0 to 6% of the provable confirmed. No verifier used over 3.5 cores. The tunnels are the likely limit, but were not measured. |
| `hot-five --browsers --scale 0.2`, and `planned --browsers --scale 0.12` | One machine, family 25 | **Not held.** Checks queued for seconds while verifiers had cores to spare. The lab's own handshakes take about 5 ms of CPU for a check. |

No run confirmed a cheater. By the figure for four cores, the hot five need about 12 cores each for the whole peak. That is
arithmetic, not a run. A verifier sheds only by its own load, so a network that saturates first causes no retry-later.

## The TypeScript client

`npm run load`, one Node process on each of three machines. Sending each call alone, it carried about 1,000 checks a second, at
0.5 to 1.2 ms of CPU each, and fell seconds behind at 2,000. With the Go client's batches it carries 4,500 at a p99 of 28 to
55 ms. At 18,000 two machines kept up, with a p99 of 53 and 133 ms, and the third managed 12,100. Submissions were empty, and the
gate's check of the verdict is not included.

## Wrong guesses

- That datagrams would be quicker through a browser than a stream. Both cross the same threads.
- That the probes of different verifiers delay one another. They also keep the threads warm, and the two cancel.
- That a loop of signatures would keep a thread pool warm. It starved the worker of every event: the promise settles without a
  turn of the event loop.
- That a page's first check is slow for want of warming up, and that a test driver's debugger inflates the figure.

## Elsewhere

- The gate and the prover are tested against `regionlab demo --stay` and `regionlab relay`, the commands that the guide
  gives, on a map slowed 30 times.
- The gate requires the one canonical spelling of a token's signature, as Go's does. Otherwise a backend that kept a
  list of spent tokens could be shown one verdict under several spellings.
