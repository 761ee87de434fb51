# A coordinator that was stopped during an upgrade refused its own marks

**Found by** a developer (a model), when `TestDataFoldersReadTheSameOnceTheUpgradeIsFinished/0.5.1` failed about one run in five on busy cores.

**Cause.** [An earlier fix](old-cells-marks-stop-another.md) refused marks that name no cell once the node had heard of version 2. A coordinator connects to the ledger before it reads its marks, and could hear of it first.

**Fix.** The version in the node's folder decides.

**Test.** `TestMarksThatNameNoCellAreRefusedOnceTheyMust`.
