# A replica that the ledger needs is replaced with no `--force`

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** One replica is dead, and the coordinator that is asked is cut from a second. That one is replaced, and the ledger stops.

**Cause.** `checkReplacement` refuses only if the coordinator finds the replica well. It could refuse whenever the rest are no majority, since a majority has just served the request.

**Test.** `lab/known/replace-unheard-replica.sh` is expected to fail.
