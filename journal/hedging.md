# Hedging asks and submissions

## The problem

A client left a coordinator that failed or fell silent, and kept one that answered late. In `bad-night`, a coordinator whose link to the ledger takes 600 ms
answers every ping and every ask at once, and each submission in about a second. The rule that passes over one with twice the open calls of another only thins
its share: it always keeps eight calls, and at a low rate it keeps them all.

## Options

| Design | Verdict |
|---|---|
| Weigh coordinators by their mean wait | Not built. It rescues no call that is already out, and it learns only as late answers come, so a hung coordinator teaches nothing. |
| Hedge every late call | Not built. When the ledger elects a leader, every submission is late, and the new leader would get twice the backlog. |
| Hedge within a budget alone | Not built. At 18,000 a second, one of two coordinators has over a thousand submissions open by the time the first is late. A burst that covers those is no budget. |
| **A small budget to find out, and none for a coordinator that has been overtaken** | Built. Lateness alone blames nobody. A hedge that wins shows that the fault is that coordinator's, and moving its calls adds no load to the others beyond what they are about to get anyway. |

Asks and submissions are judged apart. With one score, the quick asks of a coordinator with a slow disk would keep clearing its name.

A slow coordinator gets one real call as a trial, after 0.5 s and then at most every 2 s. The trial is hedged, so it costs its caller about 100 ms. A ping would cost
nothing, but passes through neither the disk nor the ledger.

In Go a call has no timer and no goroutine for this. The loop that already watches for silence every 20 ms starts the hedges.

## Figures

`client/hedge_test.go` has two coordinators in fake time, of which one goes from 20 to 600 ms. At both 10 and 2,000 calls a second no call takes 200 ms, and in four
seconds the slow one gets under a tenth of a second's calls and ten more. When both take 600 ms, 2,000 calls bring between 50 and 150 hedges.
[slow-parts.md](slow-parts.md) has the runs on a cluster.

## What was dropped

The plan had a call by which a client gives back the challenge that lost. Admission by credits made it needless: a credit is a rate, and an unused one lapses.
The loser still counts once against its tenant's rate, and as a pick of its verifiers.

## What it cannot mend

A slow coordinator that says `overloaded` with `everywhere` is believed, and its limiter takes its own wait for the ledger's. With 1.1 s added to one coordinator's link, in fake time,
hedging kept every wait under 221 ms, and still 19 asks of 150 were refused. So a coordinator now leaves `everywhere` out for 3 s after its pings have queued for 200 ms, its disk has been slow, or it has needed a relay.
None is then refused, and the longest wait is 214 ms. Its effect on a ledger whose link is full, where every coordinator's pings queue, has not been measured.
