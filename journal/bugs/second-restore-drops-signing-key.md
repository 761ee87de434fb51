# A second restore dropped the signing key that was in use

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A restore lost a rotation, and the operator rotated again. After a later restore with every list, the lost key was active and the one in use was not published.

**Cause.** Both rotations retire the same key. The older was made first, and the later was then dropped.

**Fix.** Of the rotations that retire one key, the latest is made.

**Cost.** The key of the lost rotation stays unpublished, as it was before the second restore.

**Test.** `TestOfTwoRotationsOfOneKeyTheLaterIsMadeAgain` in `internal/cluster/enrol`.
