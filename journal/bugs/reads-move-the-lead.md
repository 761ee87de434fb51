# Audit reads moved the lead when the leader's link narrowed

**Found by** an independent tester (a model) of overload, once. A reviewer (a model) repeated it.

**How it showed.** Eight readers paged through the log, and the replicas' links fell from no limit to 1 MB/s. The lead moved 0.3 to 0.5 s later, in three runs of four, and stayed with no readers.

**Cause.** TCP sent a page of 500 KB at once, since the link had been wide. That filled its queue before the throttle could see one, and heartbeats waited behind it.

**Fix.** A page goes out in pieces. A connection keeps unacknowledged only 32 KiB, and twice what it has lately sent in a round trip. The lead stayed in six runs of six, and as many pages were read.

The throttle's rate was tried first as the measure, and the lead moved in five runs of five. Bursts had raised it to 64 MB/s while 3 MB/s were read.

**Cost.** On a long route the first page after a pause takes a few more round trips. Fast reads over a long route still have much on the way, so a link that narrows under them may still move the lead. Only Linux says what is unacknowledged.

**Tests.** `TestAPacedFrameLeavesLittleOnTheWay` and `TestAPaceOpensUpOnALongRoute`.

**Still open.** A tester (a model) saw the lead move once with a build of 0.6.0, when the link narrowed to 1 MB/s. No read failed. It is under [a fall in capacity](capacity-falls.md) in the known issues, whose case has no readers.
