# A coordinator issued challenges on terms that had already been changed

**Found by** the tester of claims, a model, on real processes at 217042ec.

**How it showed.** One coordinator lost the ledger for 3.5 s. Through the other, the operator set countries and uploaded zones, a rule for re-checks and a smaller border. All succeeded.
Up to 2.5 s later the first still issued challenges on the old terms. A bettor outside was CONFIRMED, a zone was ignored, and a verifier abroad saw an address.

**Cause.** A coordinator trusts its copy of the catalog for 5 s, and a change was answered as soon as it was saved.

**Fix.** The 5 s are a lease, and the writer waits. The router holds the answer to every change until each other coordinator has read the latest terms, or until the leases have run out.
A removed coordinator cannot be asked, so its lease is always waited out. The wait goes by the catalog, so a repeat of the request at another coordinator waits too.

The first plan was to refuse the verdict where it is saved. That comes after the address has gone abroad. It also cannot tell a challenge that was asked for just before the answer
from one just after, so it would void checks in flight at each upload.

**Cost.** One call to each other coordinator for each such change, on a new route, `/v1/peer-sync`. While a coordinator is down, each such change takes 5.6 s. Checks do no more work.
At first an earlier release's coordinator cost that wait too, and the drill of an upgrade ran out of time. It is now asked about an API key that does not exist, which it refuses only after it has read the ledger.
A change that an earlier release's coordinator answers does not wait.

**What it rests on.** A lease is counted on the coordinator's monotonic clock. One whose clock stands still, as a suspended machine's may, wakes with the rest of its lease, until its next read of the ledger. [Its challenges now get no verdict](paused-machine-keeps-its-lease.md).
A second copy of a coordinator at another address is not asked.

**Tests.** `TestOnceAChangeIsAnsweredNoCoordinatorIssuesAChallengeWithoutIt`, `TestARemovedCoordinatorIssuesNoChallengeOnceThatIsAnswered` and `TestAChangeWaitsOutALeaseOnlyIfItMust` in `internal/node`.
