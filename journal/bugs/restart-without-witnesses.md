# With no witness left, a restart of most replicas stops the coordinators

**Found by** a developer (a model), as what [the fix for a pause](held-without-witnesses.md) leaves. **Not fixed.**

**How it shows.** All verifiers and one coordinator are dead, and the replicas restart on their own disks. The other coordinator answers no read and takes no change until one of the dead returns, or it is started with `--without-witness`.

**Cause.** The dead coordinator may have been given a verdict, and the replicas' machines put back. Every node that can be asked then holds what it would after a plain restart, so to serve could be to lose that verdict.

**Test.** `lab/known/restart-without-witnesses.sh` is expected to fail.
