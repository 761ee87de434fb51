# Two drains with `--people` both pass the guard

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Two of five verifiers are drained at once, and every ask gets `no_coverage`. Without that flag one drain is refused.

**Cause.** With `--people` the command sent `force`, which turned off all of the service's tests and not only that of areas.

**Fix.** It sends `weighed_without`, the verifiers that were draining when it weighed the people. The service skips only the areas, and refuses if another has been drained since.
`retire --people`, which the service refused by area, drains the same way.

**Cost.** A new query parameter. A coordinator of 0.5.0 ignores it, and weighs areas too. Of two such drains at once, one must be run again even if both are safe.

**Test.** `TestADrainThatIsWeighedByPeopleIsStillGuarded` in `internal/node`.
