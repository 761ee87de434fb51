# Beside a silent name server, `restore` took running replicas for stopped

**Found by** a second reader (a model) of [the fix for nodes](silent-name-server.md), on real processes.

**How it showed.** With the first of two name servers silent, `replica status` said that no replica was in reach. `restore --accept-loss` made a second ledger while all three ran. With the second server silent, it refused.

**Cause.** A command gives the replicas 3 s to answer, and its first look-up of their names took 5. `restore` and `recover --keep-authority` take that silence to mean that all have stopped.

**Fix.** A command that calls replicas first waits for their names, for up to 12 s. That was not enough: with every name server silent, or with the replicas frozen or cut off, silence still passed for a stop.
Now only a machine's refusal of a connection does. For any other replica the command exits with 3 and says what it met, unless the operator names that one as `--stopped`. `--accept-loss` does not cover it.

**Cost.** A recovery from the loss of a site needs that flag. One that follows the guide does not, since its new hosts have the old addresses.

**What it cannot tell.** A firewall that rejects connections looks like a stopped replica, and so does a new machine at the address of one that still runs elsewhere.

**Tests.** `TestNoSecondLedgerIsMadeBesideReplicasThatAreOnlyOutOfReach`, `TestACommandCanWaitOutASilentNameServer`, and `lab/repro/elsewhere/name-servers-fail.sh` with `MODE=restore`, `unseen` or `tools`. Its other modes held before this fix: an outage of all name servers while the lead moves, and a name that moves.
