# With one wrong clock, a late reading set the ledger's time back

**Found by** an independent tester (a model) of the core.

**How it showed.** One replica's clock was an hour behind, the leader was paused for 9 s, and the third replica died meanwhile. The leader woke, began an epoch, and dated verdicts 9 s early.

**Cause.** The dead replica's last reading had waited in a socket, and was believed for 2 s from when it was read. With the wrong clock it made a majority that was behind, and one second of that ends an epoch.

**Fix.** Only readings of the last half second count towards ending an epoch, so one reading cannot last long enough. Lengthening the second would have done too, but would follow a real step more slowly.

**Test.** `TestADeadReplicasLateReadingAndOneWrongClockEndNoEpoch` in `internal/ledger/clock`.
