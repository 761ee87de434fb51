# One dead verifier kept an upgrade from being finished

**Found by** the design of [cluster versions](../cluster-version.md), which listed it.

**How it showed.** `upgrade finish` was refused while any verifier was off, unless that one was removed.

**Cause.** Every node had to check in.

**Fix.** A verifier that is drained need not. The drain has shown that the regions can do without it, and it is shut out if it returns too old. One that runs the old release still holds the command up.

**Cost.** The command then takes its full 5 s.

**Test.** `TestAnUpgradeIsFinishedOnlyOnEveryNodesNewWord` in `internal/worker/admin`.
