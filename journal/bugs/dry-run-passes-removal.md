# A dry run passes a removal that the real run cannot make

**Found by** an independent tester (a model) of keys and nodes. **Open.**

**How it shows.** The plan leaves out the only coordinator in `REGIONCHECK_URL`. `apply --dry-run` succeeds. The real run says that a coordinator cannot remove itself, and was still trying after six minutes.

**Cause.** Only the coordinator knows that rule, and `apply` takes its refusal for one that will pass.

**Test.** `lab/known/dry-run-passes-removal.sh` is expected to fail.
