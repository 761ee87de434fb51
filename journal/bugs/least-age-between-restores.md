# Under a least age, an erasure between two restores missed verdicts

**Found by** the developer of the backup fixes, by reading.

**How it showed.** An old backup is restored, a subject is erased, and a newer backup is restored. Verdicts that were old enough came back whole.

**Cause.** The erasure was bounded by a number, and the verdicts that would have given the right one were not there.

**Fix.** It also covers the numbers up to its history's floor, as far as their verdicts are from before its cut-off. Finding the number at the second restore instead would need the archive.

**Cost.** One more optional member in a removal, `lost_up_to`.

**Test.** `TestAnErasureUnderALeastAgeCoversOldVerdictsThatARestoreBringsBack`.
