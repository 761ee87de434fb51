# A coordinator that kept running served a replaced ledger, with no witness

**Found by** a second reader (a model) of [the overlapping witnesses](../overlapping-witnesses.md).

**How it showed.** A replica and a coordinator were cut off from every other node, and kept running. The other two replicas were forced, and returned ten verdicts.
One of them then came back on an old disk, beside the first. The coordinator heard no verifier, and served an audit log that lacked all ten.
It needs no old disk if one replica was only down, and the third was restored.

**Cause.** After an absence, a coordinator that hears no witness for 3 s [goes on if the ledger has kept its epoch](held-without-witnesses.md). That rules out a rollback of most replicas, and not a force or a restore.
One replica that kept running hands the epoch to one that has restarted. The tests of two histories had stopped every node, which ends the epoch.

**Fix.** The coordinator must also hear a majority of the voters in the runs and the history that they had before the absence. A force takes a majority into a new history, so none has happened. Replicas already announce their runs, also in 0.8.0.

**Cost.** With several coordinators and too few verifiers for a quorum, a restart of one replica of three beside a dead one now needs those verifiers, or `--without-witness`. Before, service resumed after 3 s. That state is the same as the one above.

**Test.** `TestWithNoWitnessAClientGoesOnOnlyIfTheLedgerHasKeptRunning`, and `lab/repro/marks/running-replica-resumes-a-forced-history.sh`. That broke in three runs of three in each of its modes, and now holds.
