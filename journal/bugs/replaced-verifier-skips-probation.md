# A verifier's new machine was used with no survey

**Found by** the tester of claims, a model, on real processes at 217042ec.

**How it showed.** After `nodes replace` and `join`, a machine that stood 550 km from its listing was `active` at once. No peer could reach it, and it counted in 235 of 235 CONFIRMED verdicts.

**Cause.** A verifier's standing went with its name, and was reset only by a new position or error. The same held for a new address, and for the verifiers that `recover` makes anew.

**Fix.** Another machine, or another host in the address, starts on probation. The survey takes such a verifier at once, though its listing and its run may be the same.

**Cost.** Each of those is out of service until its peers have timed it, usually for a second or two. An edit of an address is now weighed as an interruption, as one of a position is.
`status` still does not name an active verifier that its peers have long been unable to time.

**Tests.** `TestWhatTheSurveyFoundBelongsToOneMachineInOnePlace` in `internal/cluster/enrol`, and `TestAVerifierThatIsBackOnProbationIsSurveyedAtOnce` in `internal/coordinator/survey`.
