# `restore --erasures-only` after a rotation of the authority left a ledger that nobody could join

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The restore succeeded. New replicas did not trust the first, and the old nodes dropped all news.

**Cause.** It asked whether the backup knows any authority that the credentials trust. Until the old one is revoked they trust both.

**Fix.** It asks about the authority that issued them, and otherwise points to `recover`.

**Test.** `TestARestoreThatLeavesOutARotationRefusesTheNewAuthoritysCredentials`.
