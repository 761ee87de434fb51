# Open challenges expire when most replicas' disks fill at once

**Found by** the outside check's drill `disks`, in one run of two. **Open.** No fix has been tried.

**How it showed.** Two replicas of three ran out of space, and each closed its data folder and opened it again within a second. The leader started an epoch, and 140 submissions were told early that their challenge had expired. The drill found no lost or second verdict.

**Cause.** By the logs, a replica that opens its folder again counts as starting, though its process kept running, and an epoch ends when most replicas start at once.
The check excuses that only for processes that died. It is not known whether 0.5.0 does the same, or whether [the wait for marks after each opening](slow-start-hears-no-marks.md) brought it about.

**Test.** The drill, which is not marked as expected to fail.
