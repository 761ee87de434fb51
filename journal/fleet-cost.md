# What a large fleet costs

The engineer who wrote this was a model.

**The problem.** CI's `copies-and-liars`, 406 nodes on four cores, only sometimes became ready in three minutes. [An earlier attempt](handshake-storm.md) had blamed handshakes.

A profile of the whole machine showed that 400 verifiers with no work took 2.7 cores, at 180 context switches a second each, while the host took a third of the CPU.
The scheduler shares cores by process, so three coordinators had 0.9 between them. No function stood out: Go's scheduler and monitor thread had 32%, heartbeat streams about 22%,
the watch for stalls 6%, and saving marks 5%. Each wake-up runs on cold caches, so only their number matters.
The watch ran because each coordinator's own route test left a report to watch over. I did not bisect, and found no one regression.

## Resting

No verdict depends on the beats of a verifier that has no report which could still be submitted. So it rests, and beats every 2.4 s. It decides that itself, and beats at once as an exchange begins.
Coordinators' own tests have a flag in their passes, and wake nobody. 32 sentinels never rest, and stand for the fleet's lag, clock and silence.

| `copies-and-liars`, one run each, on a shared machine | Cores | Ready after | Verifiers' cores |
|---|---|---|---|
| Before | 4 | Not in 60 s | 2.7, with no load |
| Resting alone | 4 | 21 s | 1.8, falling to 1.1 |
| And rarer route tests, fewer calls, resumed TLS | 3 | 25 s, and then 22% of checks missed | 1.2 |
| And a queue of their own for nodes' handshakes | 3 | 21 s, none missed | 1.1 |
| All of this page | 3 | 22 s, none missed | 1.0 |

The host took less CPU in the later runs, so the table overstates the gain by an unknown part. The three changes in the third row were not measured apart. About half of the 21 s is the lab enrolling verifiers.

`lab/study/storm.sh` on three cores was never ready in 45 s. It now is after 14, 15 and 14 s, with about 1,660 connections where it had 6,000, and 6, 6 and 7 s after the coordinators restart.

**The price.** A resting verifier that freezes is picked for up to 2.8 s, where it was 0.7. A dead route to an unused one may be found only when a challenge names it. Neither can make a verdict wrong.
[A review](review-rest-and-credits.md) then found two harms to watched servers, and that route tests had not in fact become rarer in any run on this page.

**Not built.** If each coordinator slowed the streams that it did not use, one that judged another's challenge would have had less evidence. If all rested, a coordinator that was cut off would have blamed the few that were awake.

## Recovery

1,000 verifiers on four cores still collapsed, with 28% of all CPU in handshakes. These were changed together, and left it at about 2%:

- A stream carries no regular beats before its first call. After each timeout the patience doubles, up to 24 s, and so does a random pause.
- Check-ins wait longer after two timeouts, and no longer cancel a handshake under way.

A grace period now calls no verifier that owes an answer or is within its rest. A node's handshake that has queued for half its time is dropped, since the logs showed a queue in which they kept timing out.
Before that last change, 1,000 on four cores were not ready in 150 s, and I did not try again. On 32 cores they are in 10 s.

TLS tickets stay in memory, so a coordinator's restart still costs whole handshakes. A ticket key derived from the node's key would have let whoever stole that file pass for any peer.

## The survey

Every metro times every verifier: 300,000 exchanges for 1,000 verifiers in 300 metros, of which each coordinator ordered up to 1,600 a second.

Commit 0bdda918 searched for a verifier's place instead, from the quickest metro outwards. I listed each of WonderNetwork's 246 hosts at each other's position, and left out the trips of the eight that are in doubt.

| | Metros asked | Misplacements found | Those under 1,000 km |
|---|---|---|---|
| Every metro | 245 | 52,990 | 2,482 |
| The search | 39 | 51,786 | 2,277 |

A misplaced verifier can confirm a cheater, so 8% was too much to lose. The survey stays whole, and is paced at 100 exchanges a second for each coordinator.
By arithmetic, three then admit a new fleet of 400 in 70 metros in 90 s, and one of 1,000 in 300 in 17 minutes.

## 1,000 verifiers against 400

One program, three coordinators, 3,600 checks a second, 32 cores of their own, in turn. No check was missed.

| | `planned` | `thousand` |
|---|---|---|
| Coordinators, µs a check | 1,332, 1,355, 1,323 | 1,462, 1,488, 1,414 |
| Verifiers, µs a check | 2,941, 2,856, 2,753 | 3,611, 3,401, 3,501 |
| p99, ms | 49, 55, 45 | 71, 49, 92 |

At 18,000 a second on 27 machines, in one run each, coordinators took 606 and 992 µs, and 308 and 18,215 in a million were missed. **So the mark of a tenth is missed.** That run has no profile. On one machine I found:

- A search for a set takes 55 µs with 400 and 96 µs with 1,000, since it rates every near metro at each step. That is unchanged.
- With starved verifiers, avoiding suspects took 13% of a coordinator. A small metro whose members were all suspects counted as lost, and a plan without it held a worker for about 120 ms.
  Suspects now cause no new plan. The gain has not been measured. A metro that is down or full still causes one.
- A verifier in use still beats to every coordinator, and each tests it and sends it the list of faulty ones.

`regioncheck plan` planned 994 verifiers in 311 s of CPU with no change. It found a use for 233 metros, and for 238 with nearly three times the rounds. Both confirm 65.7%, against 62.8% for 400.

## Tenants

The console's history gathered every metric each 5 s. It now takes only the counts since its last look, so idle tenants cost nothing.
The metrics name the first 250 tenants and up to 250 more that are busy. Evicting quiet ones would have made sums of counters fall.
