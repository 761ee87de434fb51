# No purge has a deadline (open)

**Found by** a reviewer of the design (a model), by reading.

**How it shows.** A bucket that is down, or has an object lock, keeps an erased subject's data for as long as that lasts. No read gives the data, the erasure says that it is not purged, and [`status` fails](purge-waits-in-silence.md).

**Why it has no fix.** Only the store can delete, and a lock in compliance mode refuses even its owner. At a deadline a purge could only give up, which keeps the data for ever, or claim success, which is false. So it goes on trying, and says so.

**Test.** `TestKnownAPurgeEndsThoughTheStoreRefusesToDelete`.
