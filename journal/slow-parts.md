# Judging routes and disks by the work that they complete

The machine was shared, and its host took between a quarter and two thirds of its CPU. So most figures here are from tests in fake time, which show the design's waits and no queues for CPU.

## A leader that is heard, and cannot be reached

A route that lost large packets to the leader stopped every check for as long as it lasted. Announcements still came, so the coordinator kept to the leader, and its reports, which would have moved the lead, were stuck on the same connection.

| Sign of a stalled link | Verdict |
|---|---|
| A save has waited long | No: saves also wait for slow disks and long routes, and each change of route sends them all again. |
| A ping has waited long | No: on a full link pings queue behind saves, and going round would add to that. |
| **A ping is out, and no reply of any kind has come for 200 ms and two round trips** | Built. A full link keeps answering. |

The coordinator goes through a follower only once that has answered a ping which was sent after the stall. Otherwise a fault at its own end would send it from route to route. Its reports leave the stalled link out, so the lead moves too.

With packets over 1,400 bytes dropped for 20 s at 60 checks a second, on real processes, the longest pause was 0.31 s, nothing was refused, and the lead moved once. That is one run.

## Slow disks everywhere

With syncs of 300 ms at every replica, the lead moved again and again, and gaps reached 10 s. There were four causes.

| Cause | Change |
|---|---|
| A disk's time included the wait for the batch before, so equal disks differed by up to twice | Time the batch alone |
| A gain of a fifth was enough to move the lead, whatever the move cost | It must also exceed two writes of the heir and its majority |
| A leader that applied nothing for 500 ms handed over, though its followers were as slow | That time, and an election's, grow with the write time of a majority |
| After 600 ms a coordinator's mark turned a candidate back into a follower, while its votes were still being synced | That time grows too |

We had not guessed the last. With the first three mended and writes of 700 ms, a killed leader still cost two elections and 4.5 s. With it, the cost is one election and 2.8 s, which is four writes in turn.

On real processes, in one run of 25 s, there was then no new leader, and the longest gap was 1.5 s. The limiter of that day still refused 26% of the asks. That was before [the note was synced beside the log](syncs-together.md), which halves a replica's part of the wait.

## A slow disk at the leader

After four leaders in 30 s, placement demanded that any gain last 10 s, so a failing disk soon after other faults kept the lead that long. A difference of 200 ms between the disks is now exempt. With syncs of 300 ms at five leaders in a row, the longest save took
496 to 533 ms each time. To answer on the followers' writes alone would cost nothing, but recovery counts on the leader having written all that was applied.

## Losing the leader's data centre

`internal/node/zones_linux_test.go` cuts it off from a whole cluster, with the real client, at 50 checks a second.

| Round trips between the sites, ms | Longest pause, ms | At its return |
|---|---|---|
| 10, 11 and 19, with six coordinators | 244, 245, 249, 254 | 53 to 74 |
| The same, with three | 280 | 74 |
| 20, 45 and 62 | **398** | 109 |
| The same, with a lease of 125 ms and no round trip in it | 435 | 109 |
| The same, with saves proposed beside the new leader's first entry (unsafe as tried) | 387 | 109 |

The mark of 300 ms is met between near sites, and **missed between far ones**. The last three rows are one run each, and neither trial was kept. We expected about 75 and 45 ms of them, and did not find out why they gave less.
The floor there is the lease of 175 ms and five round trips of 45: pre-vote, vote, recount, first entry and save. Even three would be over the mark.

### A new region made the pause longer

With three coordinators, some runs paused for 305 to 336 ms. The election took as long as in the others. We suspected the winner's place, its first entry, the relays and the client's hedging, all wrongly.
A trace showed every surviving coordinator routed to the new leader within 10 ms, and then no save for 70 ms more. In another, a coordinator that had served no check held its first asks until after the election.

It lacked the region's border, which it reads from the leader. Coordinators fetch borders ahead for just this case, but looked for new regions only every 2 s, and the test's region is about 1.2 s old at the cut.
Now a change of the regions starts that work at once. Rounds stay 100 ms apart, so that a run of uploads cannot keep it busy.

| | Runs | Over 300 ms | Longest pause, ms |
|---|---|---|---|
| Before, traced | 27 | 4 | 247 to 320 |
| After | 36 | 0 | 243 to 276 |

A region beyond the limits in `coordinator/warm.go` is still fetched at its first ask, which waits for a leader.

## The lab

A copy of `bad-night` with eleven verifiers, and only the faults of disks, links, zones and single kills, ran three times. No two runs can be compared.

| Program | Checks a second | p50 outside faults, over flight time, ms | Missed in a million |
|---|---|---|---|
| Before | 311 | 128 | 23,687 |
| After | 311 | 270 | 236,258 |
| After | 124 | 479 | 111,491 |

The middle column is the machine's state. All three had the earlier client, without hedging. They did show one lasting cause: a coordinator whose own disk or link was slow told askers that the ledger was full everywhere.
