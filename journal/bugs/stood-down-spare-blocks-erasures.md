# A spare that was stood down held up every erasure

**Found by** the second reader (a model) of [the fix that empties such a spare](stood-down-spare-keeps-erased-data.md). No release had it.

**How it showed.** A spare copied the ledger, crashed and was taken out again. Another replica then joined, and came to lead. When the spare returned it kept its copy, `status` failed, and no erasure was called purged.
`status` said to empty the spare's data folder, and that changed nothing. The same happened to a spare that was emptied by hand after a restore, if the restore had lost some changes of members.

**Cause.** The spare waited for a leader's word, but it has links only to the members that it last knew. And it said that it was empty only if it had emptied itself in this run, which also took that word.

**Fix.** A follower's word will do. Whether the spare is empty is read from its disk, and no longer remembered.

**Cost.** A spare that has none of its old peers left must be emptied by hand, as `status` says.

**Tests.** `TestASpareDeletesItsCopyUnderALeaderThatJoinedAfterIt`, `TestASpareThatAnOperatorHasEmptiedAfterARestoreStoresNothing`, `TestASpareWithHalfAPackDoesNotSayThatItStoresNothing`, and `lab/repro/runbooks/spare-under-a-new-leader.sh`.
