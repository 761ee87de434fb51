# A restored backup of 0.6.0 did not wait for the archive's list

**Found by** a model, by reading.

**How it showed.** It was not shown on a cluster.

**Cause.** The wait depended on a record that 0.6.0 does not write.

**Fix.** A restored replica that has `--archive` always waits.

**Test.** `TestABackupThatRecordsNoArchiveWaitsForTheListToo`.
