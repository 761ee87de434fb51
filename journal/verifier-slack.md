# Slack for five small verifiers

The engineer who wrote this was a model. It follows [carrying](small-verifiers.md). "The box" is a virtual machine of 32 AMD EPYC cores, and "here" five cores of a crowded Xeon.

## What the misses were

e260b199 played `hot-five-small` on the box at its full rate for 27 s, with a pause at second 13 and Denver's death at 19. In turn with it, the same ran without P-256 keys, which leaves coordinators 2.5 cores more. The host took under 1%.

| | Missed in a million | p99 outside faults, ms | Provable confirmed, % | Queued for the lab's lines, p99 ms | Coordinators' cores |
|---|---|---|---|---|---|
| As it is | 56,268; 0; 9,914 | Endless; 188; 207 | 82.1; 93.6; 89.5 | 418; 31; 106 | 11.3 to 11.7 |
| Without P-256 | 5,313; 0; 0 | 81; 80; 99 | 95.7; 95.5; 95.3 | 3; 4; 18 | 9.0 to 9.2 |

So the wait and the confirmed share follow the room that the box has left. The misses are the product's: 98% were asks refused for full verifiers, and the rest one second's late verdicts behind the lab's queue. None came in the ramp.

| Run | Second | Asks refused | Busiest verifier's core | What had happened |
|---|---|---|---|---|
| First | 13; 14; 15 | 4,649; 9,116; 4,077 | 92; 77; 82% | The lab's queue of 500 ms drained as a verifier paused |
| | 18; 19; 24; 25 | 2,447; 206; 1,233; 244 | 85 to 89% | No fault, but for Denver's death in 19 |
| Third | 19; 20; 21; 22 | 119; 67; 3,377; 391 | 84 to 91% | Denver's death and return |
| First without P-256 | 19; 20 | 308; 1,809 | 96; 86% | Denver's death, after which provers call spares |

Most asks were refused in seconds in which the verifiers had room. The mark allows 110 misses in a run, so one limit of any length fails it.

## The changes, each by itself

| Cause | Change | Before | After |
|---|---|---|---|
| A verifier rationed after 100 ms of saturation, but at 85% a hiccup's backlog takes longer to pass | 400 ms, while the load fits | Simulated, refused after a hiccup of 35 ms, at 80, 85, 88 and 92% of the capacity: 30, 56, 118, 84 | 0, 0, 35, 67 |
| It had nothing between serving in full and refusing | No third probe while it is 5 ms behind | Saturated: 25.6, 28.8, 26.2, 21.4 µs an exchange | With two probes: 23.8, 24.0, 17.6, 20.1 |
| After a start or a pause it checked every answer until its mean load had risen | A debt counts after 64 exchanges | An exchange's p99 in the first 700 ms at 20,000 a second: 30, 34, 34 ms | 17, 17, 16 |
| One beat with refusals set a limit, which came after the burst | A burst of up to a quarter gets 300 ms | Simulated, a hiccup of 200 ms: 684 asks refused | 0 |
| Calls to a spare stayed in the means, so each coordinator took its part for too small | The means start again whenever they understate it | With the row above: twice the load for 500 ms cost 7,003 asks, until 1.2 s after it | 1,596, until 0.3 s after |
| Half a million outcomes lay in one map, and the heap grew to five times that | A queue with a small index, and headroom by what the collector must scan | Peak at 18,000 a second: 480 MB. At 9,000, with none carried: 450 | 203 and 182 |

The last row's two parts were not measured apart. Its queue, and leaving the socket out of the epoll set between turns, gained no CPU that shows through the noise: 35.2, 38.2, 34.5 µs before, 36.0, 36.9, 36.4 with the queue, and 36.2, 35.8, 35.1 with both.
The profile had promised 5% and 3%.

Two probes bound a prover by the slower, so some checks lose their proof. With a hiccup of 30 ms twice a second at 22,000 a second, one exchange in sixteen lost its third probe. Browsers keep it, since their first answer is slow.

**The bar on carrying is gone.** It made a verifier check what it had no time for, so one limit brought on another. A coordinator that has limited asks now only raises the verifier's threshold, from 75% to 88%.
The verifier closes that loop in 3 ms, so nothing is left to swing. In a simulation at 18,000 a second, it then carries about 41% of Ed25519's answers in place of 64%. This was not measured on a cluster.

### Tried and dropped

| | Gain | Price |
|---|---|---|
| Turns of up to 1.8 ms when busy (in ccfb55a3) | 4% at 6,000 a second. At 13,000, 52% carried in place of 55% | 1.3 and 4.5 ms on an exchange's p99 |
| A clock reading and a system call for each probe, in place of send stamps | 25.1, 26.0, 21.9, 21.3 µs against 25.6, 28.8, 26.2, 21.4 | Every round trip 1.1 µs longer, and 99.1 to 99.5% within 10 µs in place of 99.4 to 99.8 |
| Taking a falling wait as the sign that a backlog will pass | | In a flood the wait swings around 50 ms, so rationing never began and priority passes were refused |

## The marks

**One core,** here, in turn with 0.7.0. No round trip was short, at least 99.8% were within 10 µs, and the host took nothing.

| Exchanges a second | 0.7.0 | 4fd1069a |
|---|---|---|
| Ed25519 | 13,863; 12,041; 9,350 | 39,346; 34,263; 43,815 |
| P-256 | 3,576; 3,552; 3,088 | 49,366; 38,052; 22,222 |

In the last, the verifier used only 0.70 of its core, probably because a whole test suite had begun on the same machine. The rise since 08f4fc28 is the machine's: e260b199 gave 33,600 to 43,200 in short runs on this day.

**The whole of `hot-five-small`,** on the box:

| Commit | The host took | Missed in a million | Provable confirmed, % | A verifier's peak, MB |
|---|---|---|---|---|
| a41432d4 | 13%; 51%; 46% | 252,813; 825,005; 749,596 | 59.8; 1.9; 4.4 | 205; 169; 174 |
| cd6308ef, the only run | 2% | **0** | 95.3 | 210 |

No cheater passed. In the last run the wait outside faults was 80 ms at p50 and **268 at p99, against a mark of 100**: submitting took 170 of those, and the verifier that reported last 35.
It also had that day's cheaper lab and coordinators, so the gain is not the verifier's alone. 0.7.0 was not run in turn. The first three runs measure the host: a verifier that needs 80% of its core cannot lose a fifth of it. At `--scale 0.06` here, the scenario missed none through all six faults, and confirmed 96.8%.

**`hot-five --seconds 20`,** with three cores each, in one pair on the box. It misses fewer and confirms more, but **its wait is worse.**

| | The host took | Missed in a million | Provable confirmed, % | p50 in seconds 10 to 19, ms | Verdicts with carried answers |
|---|---|---|---|---|---|
| 0.7.0 | 0.4% | 34,107, all refused | 92.6 | 70 to 117 | |
| cd6308ef | 2.4% | 11,332, all late | 95.5 | 83, rising to 690 | 46% |

The queue grew in asking and submitting, on the cores that coordinators share with the lab, and no coordinator refused anything. Verifiers at 50 to 63% of their cores still carried for nearly half of the verdicts.
Whether that carrying or the busier host made the queue is not known. The next trial is a larger debt for verifiers with several cores. `gameday` was not run for these changes.

## A lightly loaded verifier

[In the herd](where-the-time-goes.md) an exchange cost 200 µs, and the verifier that reported last added 57 ms. Here, with five verifiers and twelve coordinators:

| Checks a second | 10 | 100 | 1,000 |
|---|---|---|---|
| A verifier's share of a core | 0.8% | 4.7% | 17% |
| µs an exchange, with 4.7 to a check | 940 | 500 | 185 |
| The last report's delay at p50, ms | 0.4 | 0.4 | 6.1, on full cores |

The first guess, that heartbeats and timers are the cost, was wrong. At 100 a second, 35% is signatures, which take twice as long with cold caches and no batch, 20% sockets, 18% sleeping and waking, 6% heartbeats and 4% reading clocks.
Nothing spins. Only longer turns would share those costs, and they add to every wait. So **nothing was cut**, and 400 verifiers at that rate still take about 20 cores of a lab.

**The wait is for a core.** The lab lowers verifiers' priority under its delay lines, on the same machines. At 2,200 checks a second here, in turn:

| | As the lab has them | At the lines' priority |
|---|---|---|
| Verifiers waiting to run, in cores, by `schedstat` | 2.0; 2.0 | 1.3; 0.45 |
| The last report's delay at p50, ms | 6.6; 4.1 | 3.7; 2.1 |
| The same at p99 | 18.8; 19.2 | 10.1; 6.4 |
| The lines' lateness at p99, ms | 0.23; 0.13 | 0.20; 0.07 |

On the box, where each has a core of its own and is 80% busy, that delay is 3.3 to 4.3 ms. In the herd the busiest verifiers used 37% of a core, on machines that were over three quarters full. That the same cause holds there is inferred.
Raising their priority on machines was tried once and undone: the proxies then ran 53 ms late, though the hosts were also worse.

## The outside check

`packed` and `mixed` now [meet carried reports, relays and patient checks](../docs/lab/promises.md). Each passed once here, with 1,054 and 1,932 verdicts confirmed on carried answers, and 438 and 712 exchanges that patience prolonged.
With the judge's check of those answers taken out, 15 s of `packed` found 23 provers confirmed from outside. The rules were written by the engineer who changed the verifier, from the documented formats.

## What stands in the way

- **A verifier at the peak needs 55 to 80% of its core,** of which 60% is the kernel's work on 3.8 packets each way. There is no slack for a host that takes a fifth. Give such a verifier two cores.
- **The box is full** with the lab, and with coordinators that spend 2.5 cores on P-256's answers alone.

## `hot-five` again

`hot-five --seconds 20` then ran three times in turn, with the same lab for both. The queue did not return, so it probably needed the busier host. Its cause is still not traced.

| | 0.7.0 | ecbe48a7 |
|---|---|---|
| The host took, % | 2, 0, 0 | 0, 0, 0 |
| Missed in a million | 40,380, 0, 0 | 0, 0, 0 |
| p50, ms | 119, 67, 74 | 62, 61, 61 |
| p99, ms | No verdict, 141, 137 | 95, 95, 95 |
| Provable confirmed, % | 91.4, 96.9, 96.8 | 97.0, 96.5, 97.0 |
| Verdicts with carried answers, % | | 14, 11, 11 |
| Coordinators, µs a check | 320, 311, 314 | 244, 246, 249 |
