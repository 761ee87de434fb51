# The chart's disruption budget forgot a replica that had no pod

**Found by** a reviewer of assumptions, a model, by reading Kubernetes' source.

**How it would show.** While one replica has no pod, a drain of machines may evict a second, and stop the ledger.

**Cause.** `maxUnavailable` counts the controllers of the pods that exist, and each node has its own.

**Fix.** `minAvailable` is the role's nodes less one. The chart also refuses, with the cause, a node whose name cannot be a Service's.

**Test.** `.ci/chart` reads the installed budget. It evicts no pod.
