# Five verifiers with one core each

**Up to [What was built](#what-was-built), these are a model's trials of 0.7.0,** made with throwaway patches and an early form of the driver, on four crowded Xeon cores over loopback. Trust the ratios.
No lever here is in the product unless a later section says so. \* marks an estimate.

## The problem

With one core each, 0.7.0 missed 54 to 73% of `hot-five` before any fault. A P-256 key, which is what a phone's hardware holds, costs a verifier 3.2 times as much, and the lab hid that because it had none.

## The roofline

| µs an exchange | Saturated | 300 a second | `carry` and `tree` |
|---|---|---|---|
| Checking answers | 45 | 86 | 0 |
| Signing | 18 | 20 | 4 |
| Sockets | 18 | 77 | 19 |
| Engine, waking | 9 | 137 | 9 |
| **All** | **90** | **320** | **32** |

Checking answers is half of the work. With **`carry`**, a verifier that is over 30% busy signs its two fastest answers into the report unchecked, and the judge checks them, offline too.
With **`tree`**, eight such reports share one signature.

| One core, offered 25,000 a second, after 32 s | µs, three runs | Thousands served | Three earlier runs, µs |
|---|---|---|---|
| 0.7.0 | 69, 70, 74 | 14.5, 14.2, 13.5 | 79, 84, 67 |
| `carry` | 42, 38, 38 | 23.8, 25.0, 25.1 | 46, 50, 37 |
| **With `tree`** | **29, 30, 30** | **25.0, 25.2, 25.0** | 35, 32, 28 |

The latest runs checked every report. No round trip was short, and 99% were within 6 µs. One earlier run of `tree` refused 2.7%, for no known cause.

## Each lever alone

Medians of three, each sharing one core with 0.7.0. The idle rows ran in turn.

| Lever | CPU | Price |
|---|---|---|
| **`carry`** | **0.49** | Below |
| **`carry` and `tree`** of 4, 8, 16 | 0.31, **0.28**, 0.27 | 65, 97, 129 B a report |
| `carry`, and one inversion for many signatures | 0.41 | Casts the library's private type |
| That inversion alone | 0.94 | The same |
| `tree` alone | 0.81 | 97 B |
| No batches (0.7.0 has them) | 1.67 |  |
| Batches of 128 | 0.96 | Slower reports\* |
| 64-bit weights | 0.96 | A weaker check |
| Two probes when busy | 0.95 | 1.3 points confirmed\* |
| No send stamps | 0.95 | **Trips 105 µs longer** |
| Idle: blocking in `ppoll` | 0.97 | Within noise |
| Idle: turns of 4 ms | 0.53 | 4 ms, to save 5% of a core |

Other libraries are slower: ours checks in 48 µs and signs in 20, CIRCL in 60 and 41, and Go's in 68 and 29. `narya-ed25519` uses IFMA, but calls itself alpha and could not be fetched.
GSO needs one destination. Fewer verifiers would not help either: checks use 4.7, the rule needs 4, and two are in every check.

| Other traffic | 0.7.0 | `carry` and `tree` |
|---|---|---|
| **P-256, as phones have** | **3.2: 3,600 a second** | 0.28\*; 18,000 took 58% of a core |
| 2% bad signatures | 1.27 | 2 µs more, if they decline `carry` |
| All bad | 2.8 | 0.28 with half bad, half P-256 |

## What carrying costs

| The price, for five reports | 0.7.0 | Carried |
|---|---|---|
| Judging, µs | 72 | 218, good or bad; P-256 1,070 |
| Record, B | 633 | 1,554; 2,040\* with `tree` |
| Leader's link, four followers, MB/s | 46\* | 112\*; 147\* |

One bad answer discards all of a check's carried reports, as withholding would. Searching for the bad one failed: one cheater in sixteen doubled the judge's time.
Carrying always, the lab confirmed 89.4% of the provable, as before, and none of seven kinds of cheater. With the judge's check taken out, it confirmed 280 relays. A verifier peaked at 296 MB.

`hot-five --seconds 24`, at its full rate on 32 cores of their own and in turn, ends before its first fault:

| Cores for each verifier | Levers | Missed in a million | p50, ms | Verifiers, µs a check | Coordinators, µs |
|---|---|---|---|---|---|
| One | None | 560,058; 544,531; 731,232 | Endless | 633; 611; 821 | 864; 896; 1,377 |
| One | Both | **3,006; 0; 6,466** | 82; 57; 86 | 222; 207; 229 | 599; 587; 608 |
| Three | None | 552,132; 752; 5,932 | 2,616; 119; 117 | 630; 551; 570 | 330; 302; 307 |
| Three | Both | **698,538; 606,363; 654,864** | 4,224; 2,036; 2,264 | 402; 347; 343 | 484; 440; 424 |

With three cores each, about eight are left for coordinators and replicas, and carrying seems to fill them. So the guess that 30% busy is the place to start carrying was wrong.
Those checks waited for seconds in place of being refused, which was not traced.

## Why `hot-five` confirms so few

| Model, % of the provable |  |
|---|---|
| Idle | 98.5 |
| Over half busy, so no extra probes | 97.4 |
| And links 30 or 100 µs late | 93.5, 84.1 |
| Without cpr-1, slc-1, ict-1 | 96, 100, 55 |
| Without den-1: no anchor | 0 |
| The same, waiving `anchor` | 0 |
| The same, waiving `survive_liar` too | 99.7 |
| Without abq-1: not surrounded | 0 |

The rule causes it, and the rule is right: four discs locate the prover, but one liar or copied keys could then pass. The report misled too. It counted as provable the checks that needed a verifier
which was down, so den-1's three seconds capped the figure at 91%. Load and 30 µs of lateness would explain 85%\*, and the 70% once seen came from an overloaded run.
A sixth verifier, in Colorado Springs, took the lab from 89.4 to 99.4%, and den-1's outage from 0 to 98.9%. A seventh, in Farmington, would cover abq-1\*.

## Other flows, which were left alone

A model of `three-sites` with the real picker and no queues, in ms at p50/p99. The lab is 13/7 slower. *Ahead* means that the prover already holds a challenge, and starts as it sends the bet.

| Flow | Wait | Ahead | Packets | CPU, µs\* | Lines\* |
|---|---|---|---|---|---|
| 0.7.0 | 35/87 | **28/60** | 49 | +100 if unused | 0 |
| A majority 2 ms away, in one region | 27/79 | 20/52 | 49 | 0 | 0 |
| Two probes; 5 points fewer confirmed | 34/87 | 28/59 | 43 | −90 | 5 |
| 1. Prover submits, three sites | 34/87 | 27/59 | 61\* | +450 | 900 |
| 1. With coordinators in Denver | 34/72 | 27/51 | 61\* | +450 | 900 |
| 2. Verifiers report, then are called | 33/83 | 27/58 | 54 | +140 | 1,500 |
| 3. Called only if old, at best | 26/56 | 20/40 | 44 | −140 | 1,700 |
| 4. Submitting through the verifiers | 29/62 | 23/49 | 49 | +60 | 1,500 |
| 5. A cell and a backend in Denver | 35/56 | 28/51 | 49 | 0 | 0 |

|  | Promises | Failover with 50,000 | Tenant |
|---|---|---|---|
| Ahead | Kept | Unchanged | Must name the context early. Challenges reserve saves, 25,000 at a coordinator, so hold them briefly |
| 1 | Kept | Provers resubmit, and backends must subscribe again | Relays no reports, but needs a stream and public coordinators |
| 2 | Kept | Coordinators hold checks, so submitting must stay as a fallback | As 1, with private coordinators |
| 3 | **Weakened**: the first verifier can stop, 7/22 ms before the last signs | As 2 | As 2 |
| 4 | **Weakened**: only a verifier's clock dates its sign of life | As 2 | As 2 |
| 5 | Kept, in each cell | Unchanged | Two backends and audit logs |

One probe for far verifiers gives 33/84, and loses the guard against a paused clock. No single change reaches a p99 of 50. Coordinators in Denver, challenges ahead and a near majority together give 19/43.
Bettors would hardly notice: on `broadband` 0.7.0 gives 140/279, and Denver coordinators with challenges ahead 113/189. On `mobile` those are 286/456 and 232/357.
There two probes save 20 and 52 ms at p50, for bounds that are 8 and 6% wider.

## The driver, and the lab

`regionlab verifier` ([how to use it](../docs/lab/studies.md#a-verifier)) loads any release's real program, where the trials needed a test binary. The package's `BenchmarkServe` could not be the driver:
it too needs the test binary, and its provers cost four times what the verifier does. A first run of 0.7.0 on crowded cores served 11,700 exchanges a second, and 3,400 with P-256, which agrees with the trials.

The lab now has P-256 provers, the scenario `hot-five-small`, and a confirmed share that leaves out the checks which needed a verifier that was down.
At a fiftieth of its rate, through its first two faults, that scenario confirmed 88.2% of the provable, and 97.3% counted the second way.

## What was built

From here on the figures are of the product. "The box" is a virtual machine of 32 AMD EPYC cores that ran nothing else, though its host had other guests.

| Choice | In place of the trial's | Why |
|---|---|---|
| A status of its own, 6 | A version byte, with the status "measured" | Any reader that knows nothing of carrying takes the report for void. Surveys needed no guard. |
| Record format 6, only if a report carries | A term in every challenge | A record that carries nothing has the same bytes as before. In any other format such a report has a bad signature, as 0.7.0 would find. |
| Hashes of 24 bytes, in the tree that proofs of data have | 32, in a tree of its own | 24 B less, and one tree's code. A carried report is stored in 236 B more than a plain one. |
| The label `bad_answers` | `too_few_answers` | That would be false of the other verifiers, and has coordinators test their routes. |
| No carrying for a watched server | | A new label would have passed for a fault of the verifier, and excused the server. |
| A debt against 75% of the cores, P-256 first | Carrying all above 30% busy | It carries only the excess, and reacts in 3 ms. |

Considered and not built: checking one answer of the two, which lets a relay's echo and one paused clock make a short trip; and deriving both nonces from a seed, for 14 B.

## Finding the rule

On the box at the full rate, with `--seconds 22`, which ends before the first fault. One run each, at 7b09cbff with the constants in the two files `carry.go` changed. The host took under 1%.

| Scenario | A verifier carries | Missed in a million | p50, ms | Verifiers, µs a check | Coordinators, µs |
|---|---|---|---|---|---|
| `hot-five`, three cores | Never | 0 | 98 | 542 | 306 |
| | Above 75% | 1,167 | 130 | 483 | 337 |
| | Always | **634,936** | 3,176 | 278 | 506 |
| | Always, and coordinators never bar it | **636,109** | 2,904 | 274 | 509 |
| `hot-five-small` | Always | 0 | 133 | 215 | 718 |
| | Above 60% | 9,308 | 240 | 224 | 734 |
| | Above 75% | 0 | 182 | 233 | 730 |
| | Above 85% | 52,997 | 100 | 258 | 719 |

Always carrying is right for one core and ruinous for three, where coordinators, replicas and the lab share eleven. No coordinator refused for its cores there, so its bar never acted: the queue was probably the lab's.
The whole of `hot-five-small` then missed 118,242 in a million, and later short runs 55,397 and 80,646, all as "the verifiers are full", while a profile showed the busiest at 79% and still checking answers.
Four causes were mended. They were not measured apart, since one run on the box varies more than any of them.

1. **A verifier that holds itself at 75% looks nearly full at any load.** Admission raises a budget very slowly from 80% on. Heartbeats now leave out the work that carrying would save.
2. **Coordinators barred carrying at a wait of 50 ms,** which only moved the refusals to the verifiers. They now bar it only while they limit asks.
3. **128 carried checks held one core for 50 ms.** They have their own line, in batches of 8.
4. **After one hiccup, a load that just fitted stayed limited,** since a budget follows every fall and few rises. It is now lifted once the verifier has room for all who ask. Faster rises were tried first, and failed the test of a wandering capacity.

After the first three, the whole scenario missed 86,091 (the host took under 1%), and a short run with eight cores for the lab's links 22,726.

The bar was measured by itself, with one core for a coordinator at 2,800 checks a second, a fifth with P-256, on crowded cores. It swings, and would refuse nothing if it were steady. A slower return would keep full verifiers refusing for long after a short limit.

| Verifiers with room carry | Verdicts with carried answers | Coordinator, µs a check | Missed in a million |
|---|---|---|---|
| By the rule | 0.03% | 292 | 0 |
| Always, with the bar | 47% | 411 | 143,084 |
| Always, without it | 100% | 618 | 406,184 |

## The judge's price

`BenchmarkCarried`, for five reports on one crowded core. Its reports are signed alone, and eight to a signature add 72 B to each.

| Reports that carry | 0 | 1 | 2 | 5 | 5, a bad answer in every check |
|---|---|---|---|---|---|
| Ed25519, µs | 64 | 142 | 182 | 253 | 222 |
| P-256, µs | 64 | | 474 | 1,169 | 1,198 |
| Record, B | 638 | 801 | 964 | 1,453 | 1,416 |

## The marks

**One verifier,** with `regionlab verifier`. No run had a short round trip or a wrong report. The mark is 28,000 a second with 99% within 10 µs.

| Where | Key | 0.7.0, a second | Carrying | Within 10 µs, 0.7.0 and carrying |
|---|---|---|---|---|
| A crowded machine, in turn; the host took 0 to 1% | Ed25519 | 11,345; 12,141; 10,225 | 27,989; 30,448; 34,058 | 99.3 to 99.6% |
| | P-256 | 2,094; 3,116; 2,936 | 23,979; 33,394; 36,044 | 99.4 to 99.5% |
| The box, all four at once; 0 to 1% | Ed25519 | 9,889; 11,904; 11,810 | 24,417; 25,819; 27,470 | 93 to 94%, and 91 to 92% |
| | P-256 | 3,957; 4,131; 4,056 | 26,996; 25,673; 27,210 | 94%, and 91 to 93% |
| The box on a busy host, two at once; 0 to 4% | Ed25519 | | 24,913; 25,206; 28,246 | 95 to 96% |
| | P-256 | | 25,200; 25,566; 26,016 | 95 to 96% |

So the mark is met on one machine in four runs of six, and missed by a tenth on the other. Single runs while the first was quiet gave 36,670 and 39,332.
System calls are 62% of what is left, and signing 8%.

**`hot-five --seconds 22`,** with three cores each, on the box and in turn. It is no worse. The host was busier in the first pair.

| | Missed in a million | p50, ms | p99, ms | Provable confirmed, % | Verdicts with carried answers, % |
|---|---|---|---|---|---|
| 0.7.0 | 89,254; 0; 0 | 341; 107; 93 | Endless; 269; 191 | 78.3; 95.2; 95.8 | |
| 08f4fc28 | 715; 0; 0 | 496; 98; 83 | 916; 179; 192 | 86.4; 95.6; 95.6 | 45; 34; 24 |

A quarter to a third of those verdicts carried some answer that 0.7.0 found time to check, since bursts take a verifier at 63% over its debt.
`gameday` was played only at `--scale 0.04`, where two pairs missed none and carried nothing: p99 was 56 and 55 ms before, and 52 and 65 after. Other work spoiled a third pair, which missed 885,582 and 127,399.

**`hot-five-small` misses its marks,** and the last mend was never run on a host with room.

| On the box | The host took | Missed in a million | Provable confirmed, % |
|---|---|---|---|
| 08f4fc28, before the fourth mend | Under 1% | 86,091 | 78.7 |
| With all four | 17%; 16%; 19% | 954,118; 721,249; 783,328 | 17.5; 45.7; 27.7 |
| 0.7.0 in turn with those, for only 15 s | 40%; 32%; 32% | 799,746; 786,755; 731,267 | 13.5; 14.1; 21.4 |

### What stands in the way

- **The box is full.** It is 87% busy: coordinators take 11 to 13 cores, the lab's links 5 to 7, its generator 3.5, verifiers 4 and replicas 2.3. Submitting then takes 55 to 98 ms at p50. The links run 0.3 to 2.8 ms late at p99, and the confirmed share follows that, from 92.6% to 87%.
  [Separate machines](hot-five-on-machines.md) did not settle it either.
- **A verifier has little slack there.** An exchange costs it 39 µs with everything carried, of which 27 are system calls, so the peak takes 70 to 89% of its core. A host that takes a sixth leaves it full.
- **Coordinators spend 53% on carried answers,** and 30% on P-256's alone. Go's library checks those one at a time, though a check's ten share a key.

## Cheaters

With `-tags alwayscarry` and `--scale 0.3`, `cheaters` confirmed none of 37,715 cheaters, with 94% of its verdicts carried, and `copies-and-liars` none, with all carried. Every verdict was judged again offline.
The first refused 2.7% of the honest, on six crowded cores. Real Chromium was CONFIRMED by rule 6. `lab/planted/bugs/carrying.txt` takes the judge's check out, and a relay then passes.

## Browsers

`hot-five --browsers --returning 0.8 --scale 0.1` spent 24% of a verifier on handshakes, 22% on checking and signing, 16% on writes and 11% on reads. Browsers' reports end one or two at a time, so their checks share little.
Carrying was thus the largest lever that needs no TLS of our own. `BenchmarkBrowsers/mixed/rate=5000`, on one crowded core, one run each:

| | Served a second | µs each | p99, ms |
|---|---|---|---|
| `CARRY=0` | 3,436 | 289 | 186 |
| Carrying | 5,039, all that were offered | 196 | 91 |

What is left is `crypto/tls`'s handshakes, 54% with their writes, and the exchange's own reads and writes. System calls are 35% in all, and the full handshakes' curve work 21%. Those two are the roofline, about 110 µs, so it is within twice that.

## The plain record was not shrunk

On the records of `three-sites`, a proposal takes 796 B on the leader's link, of which 730 are the record.

| Records in an append | 8 | 32 | 90 | 300 | µs to encode each |
|---|---|---|---|---|---|
| S2, B each | 709 | 658 | 620 | 595 | 0.8 |
| Zstandard | 708 | 652 | 612 | 578 | 5 to 7 |

Neither may be used: sizes would let one tenant test its guesses at another's subjects. The record itself must stay whole, since the challenge's id and the chain are hashes of it, and the evidence names its listings from it alone.
What remains is a codec for the link. The id, expiry, tenant and subject repeat the record (62 B), and a table of each tenant's borders and picks would save about 170\* more. That is 560\*, and not 426.
