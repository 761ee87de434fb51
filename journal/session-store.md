# A session's store compares and swaps

A session sends the subject's last verdict with each ask, so that the service can find impossible travel. Up to 0.7.0 the store of that verdict was optional, and had `load` and `save`.
Two failures stayed known, each with a test: two checks that ended within one write both passed without being compared, and a session with no store forgot travel at sign-out.

| Option | Result |
|---|---|
| Load again before the save, and once more after it | That was 0.7.0: [the first](bugs/slow-tab-clears-travel.md) and [the second](bugs/lagging-store-passes.md) narrowed the race, at four trips to the store a check. No order of plain reads and writes on one value closes it. |
| A lock around the check | It is held for up to 30 s, and needs a lease for a backend that crashes. |
| Keep the last verdict in the service | Coordinators hold nothing about a subject, and each ask would wait for a read of the ledger. |
| **`swap(old, next)`** | Chosen. It takes two trips, and one conditional `UPDATE`. Every pass is in one chain, each compared with the one before. |

The store is required, since the default was the unsafe choice. A caller that wants none says so.

**Attempts to break it.** The first design deleted every reload.

- A store that refuses every swap, because the row is missing, a replica lags or the SQL compares with NULL, then had the session repeat real checks for 30 s.
  The repeat loads anyway, so it now fails if that gives the token that the swap did not find.
- For the same reason `old` is the empty string in every language, and never null.
- In JavaScript a database's result is truthy even if it changed no row. `swap` must give a boolean, or the check fails.
- A token that returns to an earlier value would fool a swap. Only the empty one can, when the tenant empties the store, and then there is nothing to compare with.

**A trial.** The guide's SQL and its store, taken from the page, ran on PostgreSQL 15 with a real cluster and Node's session. Two devices 21 km apart ended their checks together, 20 times.
One was `near` and the other `impossible_travel` each time. With no store both were `near` each time. A subject with no row failed after one check.

A tester (a model) raced three of Go's sessions 40 times against a store that lagged, was emptied, and lost, repeated or delayed its swaps. Of 1,200 calls 831 passed, each on a verdict that was stored right after its own previous one.

A session also asked again without `previous` after `conflict`, for a cluster at version 1. That is gone with those clusters.

**Left.** An overtaken pass whose repeat fails is never compared, and passes no wager. A `swap` that is not atomic cannot be told from one that is.

**Tests.** The cases about the store in `api/session-cases.json`, and `TestPassesThatEndWithinOneWriteFormOneChain`.
