# A sheet took `1°30` for 130 degrees

**Found by** an independent tester (a model), as a lead.

**How it showed.** A position in degrees and minutes, with no mark after the minutes, was enrolled far from its place.

**Cause.** The degree sign was dropped wherever it stood.

**Fix.** It is dropped only at the end of a cell. Any other is refused with its line.

**Test.** `TestABrokenSheetIsRefusedWithTheLineAndTheCause`.
