# A disk that hangs while idle is suspended late

- **Found by** the zone simulation with five replicas, in 1 of 10,000 seeds. **Open.** It costs time, and loses nothing.
- **Shows:** a zone's disks hang, and its replicas are not yet suspended 5 s later. A restart of another replica before then waits for them.
- **Cause:** a hung disk shows only in a write that does not end, so its 4 s count from the next write. These disks had none for 0.6 s.
  The 4 s [are now 3](../suspended-voters.md#three-seconds), so it takes about 1.6 s with no write.
- **Not tried:** a write that an idle replica makes only to test its disk.
- **Test:** `TestKnownADiskThatHangsWhileIdleIsSuspendedLate`. It was found with seed 5621 of `TestRandomLossesOfZones/5`, at commit 5d4b7648.
