# A list that could not be read counted as empty

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** A replica that met one read error served erased verdicts until its next start.

**Cause.** Every error gave an empty list.

**Fix.** Only a missing file does. Otherwise the leader serves no coordinator, and hands the lead on.

**Cost.** A sole replica waits for its file.

**Test.** `TestAReplicaThatCannotReadItsListServesNobody`.
