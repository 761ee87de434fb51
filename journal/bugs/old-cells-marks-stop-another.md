# Marks from a cell on 0.5.1 stopped another cell's ledger

**Found by** an independent tester (a model), on two cells.

**How it showed.** A coordinator was given the other cell's `ledger-marks`. It started, and its ledger stopped as rolled back.

**Cause.** Marks of 0.5.1 name no cell, and passed for the node's own at any version.

**Fix.** A node whose folder has cluster version 2 refuses them.

**Cost.** A coordinator that is killed within 100 ms of hearing of that version may refuse its own file, which must then be deleted.

**Test.** `TestMarksThatNameNoCellAreRefusedOnceTheyMust`.
