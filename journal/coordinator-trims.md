# Three small changes to a coordinator, and the marks that stay missed

> These changes did not land, so the product does not have them. See [what was kept](refused-work.md).

The engineer who wrote this was a model. [Profiles at the peak](peak-on-machines.md) suggested all three. None comes near a mark.

## No signature is checked twice

With 1,000 verifiers, 8% of a coordinator's time went to judging submissions again without a late verifier. A case now remembers the reports whose signatures were good.
`BenchmarkDecideAgain` takes 146, 160 and 216 µs afresh, and 10, 13 and 18 with that memory, on a busy machine. So about nine tenths of that 8% should go. It was not run with 1,000 verifiers.

## Answers are added while a stream is written

A stream's one lock was held through TLS and the system call, so every core with an answer for that client stood still. Writes now have a lock of their own.
Letting one core write for all was not built, since others could then add answers without bound while it was descheduled.

The two sides took turns on 32 cores of their own. The first is 887268b2. The second also has the change above, [the fix for a spare's budget](paused-hot-verifier.md), and a few unrelated commits.

| `hot-five --seconds 31` | Before | After |
|---|---|---|
| The cores' wait for their host, s | 29, 22, 0.3 | 28, 0.4, 0.5 |
| The wait outside faults at p50, ms | 5,440, 938, 84 | 152, 75, 78 |
| At p99 | endless, endless, 172 | endless, 158, 153 |
| The stage `sign`, mean ms | 10.7, 7.0, 3.0 | 4.1, 1.8, 2.2 |
| Coordinators' CPU a check, µs | 363, 309, 299 | 305, 296, 299 |
| Missed around cpr-1's pause, of about 90,500 | 22,452, 14,627, 0 | 10,838, 703, 0 |

Only the last run before and the last two after had a quiet host. They suggest 6 to 10 ms at p50, and no CPU. One of them still refused 703 checks around the pause, so that fix is not the whole cure.

## Judging and saving every 2 ms

The commit "Try judging and saving every 2 ms" has it, and the next reverts it. Nothing else differs between the sides, which took turns.

| `gameday --scale 0.3 --seconds 27` | 1 ms | 2 ms |
|---|---|---|
| Coordinators' CPU a check, µs | 1,060, 1,057, 1,043 | 1,030, 1,039, 1,029 |
| Replicas' | 388, 399, 415 | 426, 421, 409 |
| Submitting at p50, ms | 42.4, 20.1, 14.6 | 12.5, 15.3, 15.5 |
| The wait at p99 | 351, 135, 101 | 86, 98, 97 |

Coordinators save 2.5%, and the two roles together nothing. The tail was shorter in each pair, though barely in the last. It was not kept, because it can add 2 ms to a check and was not run in `three-sites` or at the peak.
No cheater passed in any run on this page.

## The marks

| Mark | Floor | Tried | Cause, as far as is known |
|---|---|---|---|
| CPU at 0.6 and 0.75 times 0.5.1's | An earlier prototype's 120 µs | [Remembered picks](ways-in.md), and the slower pace | A check costs 299 µs at 18,000 a second on five verifiers, and about 1,050 at 5,400 on 400. So most is probably paid for each batch, verifier and waking. In `herd`, deciding takes 26%, system calls 11%, picking 10% and signing 9%: no one part can give 40%. |
| 1,000 verifiers within a tenth of 400 | The same cost, since a check names no more | [Resting](fleet-cost.md), and checking signatures once | Each verifier in use beats to every coordinator, and a search rates more metros. |
| `three-sites` at p99 within 100 ms | 87 ms, by light | [Calls by datagram](roll-call-datagrams.md), and [the nearest zone](nearest-zone.md) | That leaves 13 ms, and five trips through the machines' tunnels probably take about 30. |
