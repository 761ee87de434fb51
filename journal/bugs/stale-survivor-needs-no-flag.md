# A restore gave up returned verdicts with no --accept-loss

**Found by** a tester (a model), on real processes.

**How it showed.** With no archive, the survivor had been down. `restore` exited with 0, and 500 of 522 returned verdicts were gone, though the coordinators that had returned them kept running.

**Cause.** Marks were used only to confirm entries that the log had. One that was past its end was dropped, and a coordinator that was off mattered only if the log had verdicts in doubt.

**Fix.** Whatever shows that the ledger went further than the backup now needs `--accept-loss`:

- A replica with no leader reports a mark that it lacks, and the coordinators that it has not heard. `backup.json` keeps both.
- `restore` compares the backup's end with the notes in its replica's credentials folder. That covers a nightly backup too, which had the same gap.
- `replica force` prints such a mark, and [the replicas whose applied entries it gives up](a-voter-waits-after-forces.md).

**Cost.** A script that restores an older backup needs `--accept-loss`. Neither a mark nor a note says whether the later entries were verdicts, so the flag can be asked for when none is lost.

**Tests.** `TestASurvivorThatIsBehindACoordinatorNamesTheLoss`, `TestASurvivorThatHasEveryMarkNamesNoLoss`, and the restore in `internal/cli/backup_linux_test.go`.
