# A whole cluster starting at once

**The problem.** 400 verifiers and three coordinators that start together on three cores were not ready in 45 s. The changes here did not cure that, and [later ones](fleet-cost.md) did.

A verifier began a new TLS handshake every second while the earlier ones were unanswered, and threw each away after 3 s. It also closed a stream that had brought no call for 1.5 s, and so made a busy coordinator shake hands again.

`lab/study/storm.sh` ran on three cores of an idle machine, three times for each design, in turn. None of the runs became ready.

| Connections opened in 45 s | At the start | After a restart of the coordinators |
|---|---|---|
| Before (7bf409d5) | 26,570, 36,141, 32,278 | 39,082, 42,559, 47,513 |
| One handshake at a time, with 10 to 20 s to finish | 11,695, 8,248, 9,687 | 13,630, 13,480, 11,779 |
| And twice the patience after a stream has timed out soon, up to 6 s | 6,570, 5,679, 5,975 | 6,264, 7,124, 7,130 |

Both were kept. Attempts at the TCP connection still overlap, since they cost the coordinator nothing and find a healed partition within a second.

## Wrong guesses

- I took the handshakes for the whole cause. But 60 idle verifiers and their cluster took 1.1 cores on the crowded work machine, of which the verifiers and replicas had two thirds. At that rate 400 need more than three cores to stand still.
  So the likely limit is now the cost of heartbeats, route tests and each verifier's watch for stalls. That has not been profiled.
- The patience first grew only if the stream's read had timed out. The beats' write has the same deadline, and closes the connection first about as often. It now goes by the time since the last call. The table has the first form.

**Not tried then:** resuming TLS. It would save the certificates' signatures but not the key exchange, and tickets would have to outlast a coordinator's restart and honour revocations.
