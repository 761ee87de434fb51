# An old copy of a pack that was put in a replica's folder went to the archive unpurged

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test the erased data was uploaded, and archiving then failed on reading it back.

**Cause.** The replica remembered the pack as purged, and did not look at the file again.

**Fix.** Every file is looked at just before its upload.

**Cost.** One more search of each new pack that an erasure concerns.

**Test.** `TestAnOlderFileThatIsPutBackIsPurgedBeforeItIsArchived`.
