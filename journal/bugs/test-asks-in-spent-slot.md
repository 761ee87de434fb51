# The test of proofs of data asked twice in one slot

**Found by** `TestAProofOfDataOnARunningCluster` itself, once.

**How it showed.** After a new commitment, the agent printed the verdict of the old one, which had been saved two seconds before.

**Cause.** The test was wrong. A slot's challenge has one id whatever the commitment, so that a host cannot buy a second chance with an edit. If the first moment came early in its slot, the test's second ask fell in that slot too.

**Fix.** The test waits for one slot after the edit. What it requires is unchanged.
