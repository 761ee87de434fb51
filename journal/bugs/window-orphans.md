# A change of `--window` left packs that no erasure reached

**Found by** an independent tester (a model) of backups.

**How it showed.** Up to seven packs kept the subject.

**Cause.** A purge went only through the packs that its replica named.

**Fix.** It goes through all that the bucket lists, including a lost history's. It redacts them in place, since they may be the only copy of other verdicts.

**Cost.** Each pass lists the bucket, and opens each stray.

**Test.** `TestAPurgeReachesPacksThatOnlyAnotherWindowMade`.
