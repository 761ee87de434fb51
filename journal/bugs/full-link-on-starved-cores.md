# With a full link and starved cores, saves can stop

**Found by** the developer (a model), when `TestReadsLeaveAFullLinkToSaves` failed under the race detector, beside the other tests. The leader stepped down, and no read got through. **Open.**

| Copies of the test, under the detector | 0.4.0 fails | 0.5.0 fails | 0.5.0 without its change to hand-overs |
|---|---|---|---|
| Three on each core | 5 of 12 | 9 of 12 | 10 of 12 |
| One on each core | 0 of 6 | 0 of 6 | 0 of 6 |

**Cause.** Under the detector each of the test's two clusters needs half a core, so three copies get a third of what they need. It also fails in its first batch, before there is a reader or a narrow link.
A trace of the client's window showed saves answered after 0.3 to 1 s, which is longer than a replica may be silent. Requests are then sent again, the window starts small each time, and 1 MB takes about the test's 30 s. Leaders step down for the same reason.

| Tried, with three copies on a core | Clusters that fail |
|---|---|
| Nothing | 5 of 6 |
| Links bear ten times as long a silence, so that requests are not sent again | 4 of 6 |
| A least window of 256 KiB, in place of 16 | 6 of 6 |

Neither was kept. What is left to lengthen is the leader's lease, and every failover would pay for that.

Without the detector, the test passed in one run in which it was stopped for 300 ms after each 20 ms. So that makes no case for `lab/known`.

`.ci/race` runs that test by itself, and also in [fake time](../fake-time.md), with its limits and workload unchanged. Neither is a fix.

## When it runs by itself

It failed once there too, beside the browsers' tests, with no read in the batches that it counts. The leader had reckoned its own saves at 239 ms and the others' at 1 ms, and handed the lead over.
The new leader's first pages were probably sized for a free link again. In 15 more runs each, ten at once, neither 0.5.0 nor 0.5.1 failed, and both read about 200 verdicts. Neither the test nor the product was changed then. It failed again, and [is now fixed](large-pages-hold-up-a-full-link.md).

Two late pings in a row now [lengthen the lease](capacity-falls.md#where-the-queue-stood). For 0.8.0 the three copies on a core were run again, and 20 of their 24 clusters failed.

It has no test that is expected to fail. One that stood in for starved cores with a pause of 1.5 s was deleted, since a second reader (a model) found that it also failed on a free link.
