# The list of an abandoned recovery under a new authority was retired unread

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Erased verdicts were served, a revoked API key worked and a hold was gone, while `status` passed.

**Cause.** An object that could not be verified was logged, and retired with the rest.

**Fix.** It stays, and the old ledger serves nobody, until `take-archive` is given `--archive-ca` or `--accept-unverified`.

**Cost.** A writer of the bucket can stop a start in the same way.

**Test.** `TestAnAbandonedListUnderAnotherAuthorityStaysUntilTheOperatorRules`.
