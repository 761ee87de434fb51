# A challenge outlives its 30 s if all replicas' clocks stand still

**Open, and outside the fault model,** since most of the ledger's clocks are wrong alike.

**Found by** a model, by reading. No machine could be suspended here, so this too is from the code.

**How it shows.** Every replica's machine is paused, and both of its clocks stand still. The ledger's time then counts on from where it was, so a challenge can get its verdict up to a minute late.

**What bounds it.** If the wall clocks ran on or are set, a step of over 2 s starts an epoch, which expires every challenge. If not, coordinators save nothing once the ledger is a minute behind the verifiers.
Passes expire by the verifiers' own clocks, so the measurement is still from the first 30 s. The verdict is dated from the ask, so it passes no gate for longer.

**What was weighed.** A judge could refuse a challenge that is over 30 s old by its verifiers' clocks. That was not built: it is a new guard on every check, for a case outside the model. The manual had lost this limit, and states it again.

**Test.** `TestKnownReplicasWhoseClocksAllStoodStillAreBelievedForAMinute` in `internal/coordinator/roster` is expected to fail.
