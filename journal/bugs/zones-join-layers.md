# A file of zones had its layers joined

**Found by** the tester of verdicts' claims (a model), on a cluster.

**How it showed.** A zip had tribal lands and the state's outline. The whole state became a zone.

**Cause.** The rule on layers was applied to each zone by itself.

**Fix.** One `reading` serves all the areas of a file, and keeps the layers that they have used.

**Cost.** Such a file needs `--layer`.

**Test.** `TestZonesInSeveralLayersNeedOneChosen`.
