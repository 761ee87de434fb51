# Why a check costs a coordinator 900 µs

**These are a model's trials of 0.7.0,** made with throwaway patches and an early form of the driver. No lever here is in the product unless a later section says so.
Costs are µs a check, and \* marks an estimate.

## The problem

Two rounds of trimming did not move the coordinators' 900 µs a check. The whole lab could not fill a coordinator, so the trials gave one real coordinator four cores of a crowded Xeon,
a real replica, 400 stand-in verifiers at their distances, new subjects and 5.3 reports a check. Variants alternated. The machine's speed moved by a third, so trust the ratios.

The same code cost 974 at the real runs' load and 261 when it was full. Work is served as it arrives, in small batches on half-idle cores, and a saving only makes the batches smaller.
The guess that some step was simply too dear was wrong.

| Seven rounds each | Checks a second | Median | Range | Ask, p50/p99 ms | Submit |
|---|---|---|---|---|---|
| 0.7.0, as in real runs | 1,500 | 974 | 727–1,022 | 0.2/3 | 9/31 |
| 0.7.0, half loaded | 6,000 | 471 | 421–523 | 0.3/3 | 10/33 |
| 0.7.0, full | 15,100 | 261 | 231–313 | 9/22 | 38/63 |
| Steps 1 to 3 below | 16,000 | 226 | 208–263 | 6/15 | 26/50 |
| **Steps 1 to 5** | 16,000 | **202** | 179–219 | 5/16 | 20/47 |
| Steps 1 to 4, and vector code | 16,000 | 185 | 160–203 | 4/14 | 19/42 |

A repeat gave 1,068, 511, 253, 231 and 202. A third set gave 1,090, 539 and 279 for 0.7.0, and 619, 320 and 215 for steps 1 to 5. So 100,000 a second would take 20 cores\*.
The margin is thin: in the slowest minutes the design cost about 260.

The steps were these.

1. **Turns.** A timer starts one every 2 ms. One core reads every busy socket, then saves, calls the roll, answers asks, signs and judges. If it overruns, another core takes the next turn.
   `SO_RCVLOWAT` keeps streams from waking anyone, their readers are coroutines, and the roll calls' socket leaves Go's poller. A check waits about 6 ms longer.
2. **Few, full coordinators,** at about 4,000 checks a second for each core. A full one-core coordinator cost 208, against 284.
3. **Trims:** `json`, `gc`, `sign`, `aim` and `tests`, below.
4. **Regions dealt to coordinators,** as a client's preference. Batches then share keys, and roll calls fall from 3.7 to 2.3 a check. The driver only emulated this, and it may cost the nearest zone.
5. **`xs`:** provers send each signature's x, which saves a square root. It needed an `unsafe` cast.

## The split and the roofline

| One profile each | 0.7.0, 1,500 | 6,000 | Full | Design, 16,000 | Floor\* |
|---|---|---|---|---|---|
| Fixed: route tests | 28 | 10 | 4 | 2 | 0 |
| Fixed: heartbeats, other | 15 | 5 | 2 | 2 | 1 |
| Reports' signatures | 117 | 123 | 86 | 45 | 35 |
| Verdict's signature | 21 | 31 | 21 | 24 | 17 |
| Judge | 49 | 32 | 28 | 25 | 21 |
| Picking, aiming | 33 | 25 | 20 | 17 | 5 |
| Token, passes, subject's key | 28 | 22 | 20 | 18 | 11 |
| JSON | 61 | 43 | 25 | 8 | 3 |
| Roll calls | 83 | 49 | 17 | 10 | 7 |
| Streams, ledger's client, mark | 152 | 72 | 14 | 17 | 10 |
| Admission, metrics, records | 93 | 60 | 27 | 26 | 5 |
| Scheduler, waking, collector | 176 | 31 | 6 | 7 | 0 |
| **All** | **856** | **503** | **271** | **201** | **115** |
| Of that, system calls | 141 | 67 | 16 | 14 |  |
| Wakings a check | 20 | 3.2 | 0.06 | 0.3 |  |

Checking a signature takes 23 in one check's batch, 17 in eight checks' and 12 in 32. Of that, 4 is the square root.

An idle coordinator takes 0.13 cores with 400 verifiers and 0.25 with 1,000, which at 10,000 a second is 3 and 10 µs. With 1,000, separate runs cost 277, 218 and 266, against 261, 236 and 254.
The third was full, and refused 1,416 asks.

## Each lever

Ratios are medians of eight paired rounds. Under 4% is noise.

| Lever | Alone, at 6,000 | Left out of the design, at 12,000 |
|---|---|---|
| `turns=2000` | **0.78** | **1.35** |
| `turns=1000`; `turns=4000` | 0.88; 0.69 |  |
| `turns=2000,hold=3000`: judging waits while the roll call is out | 0.72 | 1.01, for `hold` |
| `json`: no reflection, the same bytes | 0.96 | 1.10 |
| `deal=6`: regions dealt to coordinators | 0.98 | 1.13 |
| `xs`: provers send each signature's x | 0.99 | 1.10 |
| `gc=400` | 0.98 | 1.06 |
| `tests=6`: doubts cause fewer route tests | 1.03 | 1.04 |
| `sign`: expanded key, nonce from SHA-256 | 1.00 | 1.03 |
| `aim`: a second look is aimed once | 0.99 | 1.03 |
| All | **0.53** | 1.57, for all |

In the whole lab, on 32 cores of their own and in turn, `gameday --scale 0.25 --seconds 27` gave these with steps 1 and 3:

|  | Coordinators, µs | Replicas, µs | p99, ms |
|---|---|---|---|
| 0.7.0 | 1,203, 1,218, 1,252 | 459, 524, 544 | 334, 78, 77 |
| The prototype | 919, 941, 927 | 490, 462, 498 | 70, 113, 68 |

## What they risk, and what was turned down

The order of calling, judging, saving and signing did not change. With steps 1 and 3 the outside check's `three` held all four promises, and the driver found no wrong verdict.

- Turns lengthen a call's measured round trip, so a clock's loss must be a few milliseconds larger to be proven.
- The trial's turns did not switch off at low rates, and lacked the release of idle streams, the silence timeout, IPv6 and fake time. A stream's first authorization could block a turn.
- `tests=6` relies on other coordinators to find a doubted route within 4 s. Alone it takes 24.
- `sign` is valid, deterministic Ed25519, but not with RFC 8032's nonce. For that and for `xs`'s cast, neither is to be built. They were worth about an eighth together.

| Lever | Gain | Why not |
|---|---|---|
| Our vector code | 31, or 17 over `xs` | Ours to maintain |
| An AVX-512 library | Unmeasured | The one found, `narya-ed25519`, calls itself alpha, and could not be fetched |
| ES256 | None | Signing takes 36, against 17 |
| 64-bit batch weights | 2% | **Weakens** a forgery's odds to 2⁻⁶³ |
| MACs for reports | 45\* | **Weakens** offline verification |
| Resting the streams of other coordinators' regions | 4 to 10\* | **Weakens** evidence of cuts and clocks |
| One signature for a verifier's batch | 25\* | Larger records |
| A binary stream; no allocation | 5\*; 13\* | Little is left |
| Timer slack of 1 ms | 2% | Longer waits |

## The driver

`regionlab coordinator` ([how to use it](../docs/lab/studies.md#a-coordinator)) differs from the trials' form in three ways. Each program gets a cluster of its own, since in a shared one the
earlier release would keep the later one's formats off. A refused check waits 100 ms before another takes its place: without that, a first run on crowded cores
met 13,814 refusals beside 8,100 checks, and served fewer when `full` than at 6,000 a second. And the switch for levers and the emulated dealing of regions are gone.

A first run, before any speed work, gave 992 µs at 1,500 a second, and 264 µs at 14,900 a second when full, which agrees with the trials.
