# A test for each known issue

## The problem

About twenty known issues were marked as having no test. A model compared the rest with the tests, and found more gaps:

- Four bugs of consensus had only a seed at an old commit. Any change to the messages gives a seed another course, and the seven seeds that were played again no longer showed theirs.
- Two rows had no test and no mark: a lagging follower, and an older pack that is redacted before it is indexed.
- Five bugs had tests and no row, since the manual states them elsewhere. One had neither: challenges that are never submitted.

## The choice

Each new test is a script in the simulation or in fake time, so a change elsewhere should not end it. Each has a control, which differs only in the trigger and must pass.
One row first got a test that played its seed. Tracing it then showed [a fault of the simulation](bugs/a-voter-waits-after-forces.md), so both were deleted.
[lab/known](../lab/known/README.md#the-test-of-each-known-issue) lists them. Three bugs were fixed once a test had shown their causes: [deleted rows](bugs/deleted-rows-stop-a-replica.md), [a crowd of handshakes](bugs/crowd-of-clients-never-connects.md) and [slow disks](bugs/slow-disks-pass-for-hung.md).

A control does not prove the cause. So for five tests the supposed cause was also taken out of the product, and that corrected three of them:

| Bug | With its cause taken out |
|---|---|
| [A leap of terms](bugs/split-vote-after-a-leap.md) | The first test still failed. Its limit left no time to learn of the term, and now does |
| [A preferred replica](bugs/placement-on-starved-cores.md) | It still failed. There is a second cause |
| [Slow disks](bugs/slow-disks-pass-for-hung.md) | No elections. The simulation of consensus had none either once replicas were told how long writes take, so it seemed to be that rig's artefact. Real replicas in fake time showed it at once |
| [Waits of 14 s](bugs/collapse-after-a-zone-returns.md#what-is-left) | With a forecast that keeps its limit, the longest wait with no pause fell from 4.3 to 0.3 s. The pause alone proves little: a rush that keeps its limit also waits 8.3 to 8.9 s with it |
| [A route that grows](bugs/route-grows.md) | It still failed when the coordinators' own banks excused a leap too. The wait rises in steps, so there is no leap |

## What got no test

These keep their †. The tries were in fake time, unless they say otherwise. The other rows with a † were not tried here.

| Known issue | Tried | Result |
|---|---|---|
| Look-ups pause for seconds beside two full disks | 60 runs under saves: any two replicas, 0 to 200 MiB free, filled up to 2 s apart | The longest gap between look-ups was 75 ms |
| The same | 30 runs in which writes also fail until the ballast is given up | 1.6 s at most, which fits the 0.5 s before a folder is opened again and the 1 s of settling. The one sighting was 6 s |
| Retry-later for 30 s after a thin link was mended | 36 runs: the leader's, the followers' or all links at 5 to 150 KB/s, for 3 to 25 s, with three clients | All saved again within 2.7 s. This rig has no admission, and no kernel that backs off |
| Reads get retry-later for minutes, with an archive and starved cores | 64 callers, look-ups of 0.75 to 1.2 s, and every spare core held in steps of 120 to 400 ms | They got at least 83% of the answers that 16 places have room for. So it is not the look-ups' line. [The throttle](bugs/lookups-behind-polite-work.md) is the likelier cause, and has its test |
| Elections, with heavy reads on a full link and starved cores | All traffic held for 100 to 400 ms at a time, for two thirds of the time | One election in four runs with reads, and none in four without. That is too rare for a test, and a held link is no starved core |
| The same | [The first sighting's recipe](bugs/full-link-on-starved-cores.md) in real time: three copies of the test on each core, under the race detector | It is still there: 20 of 24 clusters failed. With half as many clusters none of 12 did. That depends on the machine's speed, so it is no test for CI |
| Elections on disks that take over 1.5 s, since the fix | 18 runs of a minute: three or five replicas, 1.6 to 3.75 s a write, even or uneven | No new leader in 16. The other two had two each, but began with the slowest disk at the leader. A leader's crash was not played |
| The backup stays minutes behind | Two minutes of saves and packing, with a share of the bucket's requests failing at random | At 12 to 13% it ended 26 to 110 s behind with a new leader every 5 s, and 1 to 65 s without. At a quarter it was 89 s or more either way. So it is still there |
| The same | Every third, fifth, seventh or tenth request fails, with and without packing | At every third nothing was shipped either way, and from every fifth on it kept up in 23 of 24 runs with packing. So no test isolates a cause. This bucket lacks a real client's retries |
| With five replicas a queue can be left standing | Real replicas and two real controllers, on links of 1 MB/s, with a pause of 5 s and no look-ups. Three runs | No queue stood once the first backlog had gone: nine in ten saves took under 450 ms |
| The same | Links of 300 KB/s, 600 asks a second and no pause. The test is in 0cf44ce8, on the branch `known-trials` | It is still there, and needs no look-ups. In 23 runs of 24 the leader took 130 to 270 ms of its queue for the route, which takes 7. In nine earlier runs a tenth of the saves often took about 1 s, and the lead moved in seven. A test that misses once in 24 and takes 8 s is none for CI |

## Seen on the way

Dummies are as large as a client's saves have been. In one run in fake time, its only save had a body of 16 bytes, and slow provers with records of 1,400 then rushed.
All 2,000 asks a second were admitted for 6 s, where the links carried 600, and saves waited for over 7 s. After a first save of the right size, four runs were limited within about a second. It was not tried on real processes.
