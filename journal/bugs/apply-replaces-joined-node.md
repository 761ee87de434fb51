# `apply` replaced a node that had joined elsewhere

**Found by** an independent reviewer (a model) of the fixes to keys and nodes. No release had it.

**How it showed.** A join into the installation's folder failed, and the verifier then joined on its own machine. While it was drained, `apply` of the same plan revoked its certificate.

**Cause.** `apply` took any unfinished join in a node's folder for the one that the cluster had admitted.

**Fix.** A node's entry keeps the key that it joined with, and `apply` resumes only a join that has that key.

**Cost.** An optional field, `join_key`, in a node's entry and in `GET /v1/nodes`.

**Test.** `TestApplyLeavesANodeThatJoinedElsewhereAfterAFailedJoin`.
