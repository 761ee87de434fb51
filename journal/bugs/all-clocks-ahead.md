# If all clocks are wrong alike, verdicts keep the wrong date

**Open.** No fix has been built.

**Found by** the design of [the ledger's time](../../docs/ledger.md#wrong-clocks).

**How it shows.** Every node's clock is a day ahead. Gates refuse its verdicts today, as the case "from the future" in `api/gate-cases.json` requires. Tomorrow the same tokens pass.

**Why the cluster cannot tell.** Each node then reads and receives exactly what it would a day later with true clocks. Tomorrow's gate sees exactly the token that such a run would give.

**Outside witnesses.**

| Witness | Outcome |
|---|---|
| A prover | It is the one who gains by a lie |
| The archive's store | S3 refuses requests that are 15 minutes off. But an archive is optional, and checks must not depend on it |
| A Roughtime server | It needs a route to the internet and a key to trust, so it cannot be a default |
| The tenant's backend | This could work: a library would not hand on a challenge that is dated ahead of its own clock. It would also stop the checks of every backend whose clock is behind |

A tenant that gives each challenge a `context` which is used once, and soon, is not affected.

**Test.** `TestKnownClocksThatAreAllAheadDateAVerdict` is expected to fail. It can only be as plain as it is: nothing in the cluster differs from a true run a day later.
