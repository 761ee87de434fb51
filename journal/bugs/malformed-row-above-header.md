# A sheet lost a malformed row above its header

**Found by** an independent tester (a model) of the clients, by reading. Another showed it on a cluster.

**How it showed.** `fleet enrol` left out a server above the header, with no warning, if its row had a stray quote, a comma too many, or a position that could not be read.

**Cause.** Only a well-formed row with a position [was refused there](rows-above-header.md). All else was taken for a title.

**Fix.** A row there that fills more than two of the needed columns is refused too. Lines with broken quotes are split at every separator for that test.

**Cost.** A title that is spread over three of those columns must be deleted. A row that has neither a position nor three such cells is still taken for a title.

**Test.** `TestOnlyATitleMayStandAboveTheHeader`.
