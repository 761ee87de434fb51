# A force set aside a returned verdict that both survivors had

**Found by** an independent tester (a model) of clients' records.

**How it showed.** The site lost power just after a verdict, and the leader stayed dead. After the force it was `not_found`, and its resubmission was told that there was none.

**Cause.** Followers learn of a commit after it is returned, and the coordinator's mark died with it.

**Fix.** A force commits what a majority has written in the entry's own term. A resubmission of what is still set aside gets `verdict_set_aside`.

**Cost.** One more read for a challenge whose epoch has ended.

**Tests.** `TestAForceKeepsWhatAMajorityHolds` and `TestAChallengeWhoseVerdictWasSetAsideIsNotToldThatItHasNone`.
