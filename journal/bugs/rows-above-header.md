# A sheet lost the rows above its header

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A sheet that was sorted together with its header enrolled 8 servers of 20, with no warning.

**Cause.** Whatever stood above the header was taken for a title.

**Fix.** A row there that has a position is refused, in every kind of sheet.

**Cost.** None.

**Test.** `TestASheetLosesNoRowOrColumnInSilence`.
