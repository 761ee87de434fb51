# `plan --verifiers` ignores the cluster's speed

**Found by** an independent tester (a model) of the operator's tools. **Open.**

**How it shows.** In a cluster whose `speed` is 300, the same verifiers confirm 18.1% as those in service, and 41.5% from a file.

**Cause.** `internal/cli/plan_input.go` takes the cluster's speed only together with its verifiers.

**Test.** `lab/known/plan-ignores-speed.sh` is expected to fail.
