# A hang-up left a roll's wave drained

**Found by** a tester of upgrades (a model), on a cluster.

**Cause.** SIGHUP ended the process at once. Only the commands that copy a backup handled it.

**Fix.** Every command now stops gracefully at a hang-up, unless it runs under `nohup`. A first fix inside the command crashed its tests, which run in fake time.

**Test.** `TestAHangUpStopsACommandGracefully`.
