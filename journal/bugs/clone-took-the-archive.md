# take-archive applied a clone's erasures to the real ledger

**Found by** an independent tester (a model), on a cluster. The developer (a model) found the same for a rehearsal, by reading.

**How it showed.** Against the manual, `take-archive` was run in a clone, which then erased a subject. `take-archive --accept-loss` in the real ledger applied that erasure without asking.
A rehearsal's erasures were applied even with `--from-clone`.

**Cause.** The command took a holder that showed no restart for proof of a rollback. But `take-archive` in the clone clears that sign. A rehearsal has a later history, and any later history was taken for an abandoned recovery.

**Fix.** The guess is deleted. The operator says `--from-rollback` or `--from-clone` whenever the list has more of the ledger's own history, or has erasures or expiries of a later one. `--from-clone` covers later histories too.

**Cost.** One more flag after a rollback or an abandoned recovery that lost something listed.

**What is left.** A copy that has taken the archive purges the archive's packs, and no later command brings that data back. A later history's revocations and holds are still taken unasked if it erased nothing, since they destroy no data. [A force before the copy is disowned](force-takes-a-copys-erasure.md) still applies its erasures.

**Test.** `TestACopyThatTookTheArchiveErasesNothingOfTheLedgersUnasked`.

`TestKnownWhatACloneThatTookTheArchivePurgedIsGone` shows the purge, and is expected to fail.
