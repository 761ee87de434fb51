# A roll call that waits only for light

## The problem

At 18,000 checks a second on 23 machines, submitting took 36 to 45 ms at p50 in 0.5.1, against 12 to 18 in 0.4.0. [The roll call](roll-call.md) was 33 ms of that.
A call was a TLS write, two wakings and a whole beat, so calls were shared and held back by a gap that grew with the fleet, up to 100 ms.
One verifier that had just fallen silent cost 650 to 890 ms. One that stalled for 80 ms a second voided most of its reports, even those of exchanges that began after the stall.

The promise had to stay: each counted verifier has answered a call that was sent after the submission arrived, and nothing is saved before that.

## The floor

That promise costs one round trip to the furthest counted verifier. A model with the real crowd, map, picker, prover and judge, and no queues, puts it at 6.7 ms at p50 and 29.0 at p99,
for the game day with coordinators in Columbus. With a majority 12 ms away, the whole check is then:

| Model | p50, ms | p99, ms | |
|---|---|---|---|
| Shared calls, as in 0.5.1 | 48 | 104 | |
| **Calling at once** | 37.1 | 89.3 | Built |
| Joining a call that is under way | 49 | 87 | Weakens the promise |
| No call | 30.2 | 60.6 | Drops it |

## What was built

| Change | Its gain by itself | Known from |
|---|---|---|
| A datagram of 74 bytes under a MAC, answered by the loop that serves provers | The whole gap: 11 ms at p50 and 15 at p99 | The model |
| Judging while the call is out | The judge's time and its wait for a core, as far as they fit in the round trip | Not timed apart |
| Going on without a late verifier | A silent verifier costs 20 to 24 ms over the round trip, and a distant one at most 74 | Tests in fake time |
| Asking a verifier that has stalled when the exchange began | Only a stall during or after the exchange voids the report | Tests |

A check costs at most one datagram each way for each verifier that reported, unless one is repeated, and a batch shares them. An idle verifier gets none.

- **The port.** Calls go to the provers' port, which coordinators already test. So no firewall changes, and a busy verifier reads them with its other packets.
  A UDP port beside the heartbeats' would have passed any NAT, but needs a new rule at every coordinator. It was not built.
- **An answer is no beat.** It ends roll calls and tells of stalls. Only the stream keeps a verifier up or ends a grace period, so the reasoning about cuts is unchanged.
- **Replays.** All coordinators know a run's key, and a round is one coordinator's clock. So another's answer could pass for a fresh one. Each call therefore has a random
  caller, drawn anew for each stream.
- **Loss.** A call is repeated after 1.25 times the verifier's median round trip and 3 ms. From the second repeat it also goes on the stream, until a datagram is answered.
- **Late.** The record must be CONFIRMED both with and without the late reports, with the same anchor, decision, doubt and zone status. So lateness hides no report that contradicts the rest.
  It can still widen the signed figures, which is why it takes 20 ms and not one. That number was chosen, and not tuned.
- **Stalls.** The report does not say when its exchange began, and old provers parse reports. So the answer to the call says it. A watched server's check is left out, since a slot's
  challenge can have several passes, and the answer might be about a later exchange.

## What was measured

Little: the four cores at hand lost up to 70% of their time to other guests. `three-sites`, cut to 30 verifiers and 150 checks a second, was overloaded both ways, and ran once each.
It shows no more than a direction.

| | Submitting, p50 | The wait for the call after judging, p50 and p99 | Coordinators' and verifiers' CPU a check |
|---|---|---|---|
| Calls on the stream | 1,339 ms | 101, 683 ms | 6,314, 6,680 µs |
| Calls by datagram | 682 ms | 45, 444 ms | 5,365, 5,409 µs |

With one verifier of nine stalling for 80 ms a second, 95.5% were confirmed in one run, where 0.5.1 had 23 to 64%. That build also had other work on verifiers' health, so the gain is not this change's alone.

## What it costs elsewhere

- Roll calls used to bring fresh beats. A verifier that is called while its load rises now beats at once, so that admission hears of a rush.
- They also carried marks to the verifiers that were called. Those now get them every 600 ms, as the others always did.
- To know an idle verifier's lag, one call in 4 s on its stream asks for an answer, or every call if it is over 75 ms away.
- A record with a void or late report is judged twice.

## What did not help

**Pricing the call in the picker.** The set paid for its furthest verifier from the coordinator, beyond the prover's own distance: one more term beside `waitPrice` in `value`, `shed`, `promise` and `raise`.
It was tried only in the model, on 54,000 checks.

| Points a km | The call, p50 and p99 | The check | Hinted and confirmed |
|---|---|---|---|
| 0 | 6.7, 29.0 | 37.1, 89.3 | 70.3% |
| 0.003 | 6.4, 29.0 | 37.1, 89.4 | 70.4% |
| 0.01 | 6.4, 29.0 | 37.0, 89.3 | 70.4% |
| 0.04 | 6.4, 29.0 | 36.6, 89.5 | 70.3% |

The guess that it would shorten Arizona's checks was wrong. The likely cause is that a set must surround the region, so one verifier always lies beyond it.

**A challenge handed out ahead** saves 5.5 ms at p50 and 16.8 at p99 in the model, taken with no call. A backend can already do so, within a challenge's life. No figure above counts it.
