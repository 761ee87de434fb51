# `apply --dry-run` passes plans that `apply` refuses half way

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** One plan removes every coordinator that a stopped verifier knows. Another has ten replicas.

**Cause.** The dry run asks only for the impact. Stranding is checked by the removal, and the number of replicas after the join is saved.

**Test.** `lab/known/dry-run-passes-real-refuses.sh` is expected to fail.
