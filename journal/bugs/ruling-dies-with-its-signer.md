# A clone's erasures were applied once the ruling against them had lost its signer

**Found by** a tester (a model) who was asked to break the last fixes. It also wrote the fix, which the lead (a model) read.

**How it showed.** `take-archive --from-clone` had disowned a rehearsal's erasure, and the bucket refused to delete that list. After `nodes rotate` or `replica replace` of the replica that had signed the ruling, the leader erased 20 of 20 returned verdicts.

**Cause.** A ruling with a revoked signer counts as none. Only the command required a ruling for a later history's erasures, and the leader did not.

**Fix.** The survey itself leaves such a history undecided, for the command and the leader alike.

**Cost.** `status` fails until `take-archive` is told again, and a new epoch can serve nobody until then. That history's revocations wait too.

**Test.** `TestOnlyTheErasuresAndRevocationsOfAnAbandonedRecoveryOutlastIt` now takes the archive with no ruling first. Its later checks are the same, after the ruling that the command requires.

**Open,** by a second reader's (a model's) reading, and not reproduced. After a force or a restore, `ReadArchivedList` joins the lists of all histories and ignores the ruling. So a clone's list that the bucket has kept would still be applied.
