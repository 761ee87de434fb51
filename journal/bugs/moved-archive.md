# Moving an archive brought erased data back

**Found by** an independent tester (a model) of backups.

**How it showed.** 45 of 56 packs had the subject, and the data was said to be gone.

**Cause.** What a replica knew to be purged was not tied to a bucket.

**Fix.** A replica notes the archive's address, and purges everything again when that changes. Comparing the claim's revision would miss a second copy that brings the newer claim.

**Cost.** One pass over the packs that removals concern, after a move and after the upgrade.

**Test.** `TestAnArchiveThatWasCopiedBeforeAnErasureIsPurgedOnceItIsUsed`.
