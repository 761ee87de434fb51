# A clone's erasures were applied once the ruling against them had lost its signer

**Found by** a tester (a model) who was asked to break the last fixes. It also wrote the fix, which the lead (a model) read.

**How it showed.** `take-archive --from-clone` had disowned a rehearsal's erasure, and the bucket refused to delete that list. After `nodes rotate` or `replica replace` of the replica that had signed the ruling, the leader erased 20 of 20 returned verdicts.

**Cause.** A ruling with a revoked signer counts as none. Only the command required a ruling for a later history's erasures, and the leader did not.

**Fix.** The survey itself leaves such a history undecided, for the command and the leader alike.

**Cost.** `status` fails until `take-archive` is told again, and a new epoch can serve nobody until then. That history's revocations wait too.

**Test.** `TestOnlyTheErasuresAndRevocationsOfAnAbandonedRecoveryOutlastIt` now takes the archive with no ruling first. Its later checks are the same, after the ruling that the command requires.

**Superseded** in 0.8.0. After a force or a restore, `ReadArchivedList` joins the lists of all histories and ignores the ruling, so a clone's list that the bucket had kept was still applied. A model's trial of 0.7.0 showed that: the command succeeded, and a later force erased a real verdict.
To have that reader follow the ruling too would leave a record that the next ruling overwrites, and that ends with its signer. So the ruling against clones is deleted. The command retires those objects itself, and fails while a listing has any.
The cost is that a ledger stays stopped while the bucket refuses those deletes. A force before the command is [outside the fault model](force-takes-a-copys-erasure.md). The test is `TestOnceACloneIsDisownedNoForceAppliesItsErasures`.
