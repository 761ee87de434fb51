# Beside a silent name server, `restore` took running replicas for stopped

**Found by** a second reader (a model) of [the fix for nodes](silent-name-server.md), on real processes.

**How it showed.** With the first of two name servers silent, `replica status` said that no replica was in reach. `restore --accept-loss` made a second ledger while all three ran. With the second server silent, it refused.

**Cause.** A command gives the replicas 3 s to answer, and its first look-up of their names took 5. `restore` and `recover --keep-authority` take that silence to mean that all have stopped.

**Fix.** A command that calls replicas first waits for their names, for up to 12 s.

**Left.** If every name server fails, the replicas are out of reach, which still passes for stopped, as a cut does. To refuse would block a recovery from the loss of a site that had the name servers too.

**Tests.** `TestACommandCanWaitOutASilentNameServer`, and `lab/repro/elsewhere/name-servers-fail.sh` with `MODE=restore` or `tools`. Its other modes held before this fix: an outage of all name servers while the lead moves, and a name that moves.
