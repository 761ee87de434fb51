# A resubmission had another token after a new signing key

**Found by** an independent tester (a model) who checked a record of clients' requests.

**How it showed.** The claims were the same, and one page promised the same token.

**Cause.** Each answer is signed with the key in use, since a revoked key must not sign.

**Fix.** The docs promise the same claims, and tell gates to remember `challenge`. The behaviour is unchanged.

**Cost.** None.

**Test.** None, as only words changed.
