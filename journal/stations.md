# The peak on separate machines, with a true confirmed share

**Problem.** The main number could be shown nowhere. One shared machine ran out of CPU at about half the peak, with the lab and 400 verifiers on it.
On separate virtual machines there was CPU enough, but their links added 2 to 6 ms to each round trip, so under 2% were confirmed. At the peak,
the 45 packets of each check also swamped those links.

## Options

| Option | Result |
|---|---|
| Make a check cheap enough for one machine | The profile of thinly loaded verifiers is flat: signatures 33%, waking 25%, the kernel's sockets 18%. The lab's link needs 7 cores more, mostly to send. About a tenth came off, and half was needed. |
| Slow the map | It gives the share, but not the wait, and the two then come from different runs. |
| Give each machine some regions, with their verifiers and their load | Not built. Neighbouring states share verifiers, and Ohio alone needs more than 8 cores. |
| **Play the prover's end of each exchange on the verifier's own machine** | Chosen. Exchanges are timed independently of one another, so nothing is lost by it. |

A prover's patience with one verifier depends on what the others have sent. So each station runs the whole session, and imitates the
verifiers that are elsewhere. With only its own verifiers, a session would have waited a second for one that was dead.

What this does not emulate is unchanged from one machine: the trip between a prover and a coordinator is the real link's, not the map's.

## Runs

`planned --seconds 21`, unslowed, on 8-core machines of family 26. One run each.

| Change | Verifiers' machines | Checks a second | Confirmed | p50, p99 ms |
|---|---|---|---|---|
| Stations, with verifiers on 3 cores of 8 | 6 | 10,800 | 64.1% | 64, 231 |
| Verifiers on all 6 that the link leaves | 6 | 14,400 | 65.8% | 59, 146 |
| More machines; turns of 3 ms | 10 | 18,000 | 66.0% | 51, 107 |
| Turns of 0.7 ms and four times the wait for a core | 10 | 18,000 | 66.1% | 48, 103 |
| 13 machines, and [the ledger's pace back at 2 ms](batching.md#a-longer-pace-at-the-peak) | 13 | 18,000 | 67.3% | 38, 81 |

On one machine of family 26 at 10,800 a second, one run gave 66.9% with a p99 of 113 ms on an idle machine, and 46.7% with 576 ms beside builds. Before this work three runs on a busy host gave 39 to 54%
and 520 to 739 ms. They did not alternate, so the gain is not established. On family 25, alternating, verifiers' CPU a check fell by about a tenth.

Dealt out in turn over seven machines, a check's verifiers were on 4.3 of them. Divided by area they are on 2.3, which halves the stations' work.

## The verifier on a crowded machine

- It took its time at work for a need of threads. One wait of 14 ms for a core put it on four threads for ten seconds, and the runtime's search for
  work then crowded the machine further. It now goes by the CPU that it used. Its ticks also moved from Go's timer to the kernel's. The runtime's monitor
  thread fell from 5.9% of verifiers' CPU to 2.9%, and a fifth of their work no longer runs on needless second workers.
- Reading the process's CPU clock at every step cost 1.4%, so an idle verifier does not.
- Nothing was shed when all verifiers were starved, since none was busy. One whose packets keep waiting for a core now says that it is full.

## Wrong guesses

- That the cost of a check would fall as the rate rose, with more packets to a turn. At 10,800 a second, half of all exchanges still go to verifiers with
  under 400 a second, and each checks its two signatures alone.
- That half of a shared machine could be kept quiet for timing. With the other half busy, the same run cost twice the CPU.
