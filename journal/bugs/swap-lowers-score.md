# Clean slots of a host's own data lowered its score of slow answers

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** A host could enrol a small file of its own whenever its score neared the flag, and work the points off.

**Cause.** A server had one score, whatever data its slots proved.

**Fix.** A commitment that comes back brings the score of its own slots, missed ones included. Eight are kept. If there is no room for one, the server's score cannot fall for as long as clean slots would have needed. A first version kept the whole score for each commitment, and a run of short-lived ones pushed out the one that mattered.

**Cost.** A host that makes eight other commitments score, and stays away for as many slots as it had points, is rid of them. The customer's data is then enrolled for a quarter of the time at most, and the statement shows that.

**Test.** `swaps_test.go`.
