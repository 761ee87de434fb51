# A second reading of the roll call, outliers and hedging

A tester, a model that wrote none of it, read [the roll call by datagram](roll-call-datagrams.md), the verifiers' scores, [hedging](hedging.md) and the prover's spares.
Each fault was found by reading, and has a Go test that failed on the old code.

## Fixed

| Fault | Fix |
|---|---|
| **A late report took its evidence against a watched server with it.** The watch reads single reports of a CONFIRMED verdict: two with `no_data`, or two discs that leave out the site. A `late` report counts for neither, and marks the verdict as spoiled | A server's check waits, as in 0.5.1. It has 2 s, and a silent verifier costs under 1 s |
| A late report could clear impossible travel or a contradicted device, by widening the circle. Only the stored doubt was compared, which is empty without `near_km`. It could also drop an address from the verdict | Compare the doubts that a gate would find, and the addresses |
| A replayed answer passed for a slow round trip, and for a sign that UDP works. So whoever saw one could make a verifier a suspect, and delay the fall back to the stream | Only an answer to a newer round says anything of the route |
| A verifier that became a suspect during a pick could be named twice in one challenge | It is named once |
| A hedge that was told that the whole cluster is full did not pause hedging, in Go or Node | It does |

The first two gave a cheater no CONFIRMED, and a prover can always leave a report out. But the watch holds a missing report against a server, and excuses a late one.

## A wrong guess

A datagram overtakes the stream. So it seemed that a coordinator which wakes from a stall could read an old beat, get a fresh datagram, and miss a cut in between.
The test passed on the old code: reading the old beat already marks the verifier as missed. The fix was dropped, and the test kept.

## Read and found sound

- A prover cannot claim that a stall came before its exchange. The time comes from the verifier under the run's key, and one pass buys one exchange.
- An answer is as long as its call, is no call itself, and serves only its own coordinator and run. A captured call can be reflected, as a ping can, with no gain in size.
- `late` is stored with the report, so the offline check judges the same reports.
- The lab's proxy has the verifier's listed port whenever it has the coordinator's, and gives both the same route. A test had their distance, and one now has their cuts. No whole run was timed.
- The tests that these changes edited are as strict as before, but for two that follow new behaviour: four reports after one lost packet, and a restart beside a dead replica that now serves.

## Left

- Where calls use the stream, and for servers, a stall before the exchange still voids a report. If it cost the prover only one repeat, the prover no longer waits for the spares that would make up for it.
- A cut that begins during a verifier's handshake can hold up its next dial for 10 to 20 s.
