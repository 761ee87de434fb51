# Two drains with `--people` both pass the guard

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** Two of five verifiers are drained at once, and every ask gets `no_coverage`. Without that flag one drain is refused.

**Cause.** With `--people` the command sends `force`, which turns off all of the service's tests and not only that of areas.

**Test.** `lab/known/two-drains-with-people.sh` is expected to fail.
