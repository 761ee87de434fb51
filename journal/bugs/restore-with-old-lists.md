# A restore that is given only old copies of the lists undoes later erasures

**Found by** a developer (a model), who wrote it into the manual. **Fixed**, unless no coordinator and no archive survives either. The threat model has that as a limit.

**How it showed.** A subject is erased after the backup and after the lists were copied. A restore from those copies brought it back, with no warning.

**Fix.** Coordinators and the archive [keep the list too](../one-way-to-outlast.md#old-copies-of-the-lists).

**Test.** `TestACoordinatorPassesItsListOnBeforeItReadsARestoredCatalog` and `TestARestoredReplicaTakesErasuresAndNothingElseFromTheArchive`.
