# A new cluster's first `seq` can be about 1.8e15

**Found by** a developer (a model), in one of about 30 drills on a starved machine. **Open,** with no test, and no fix was tried. No verdict was wrong or lost, but the outside check fails for it.

The founder began an epoch in term 2. The third replica caught up in the same 20 ms. The lead then ended, and began again in term 4 with a second epoch, [whose numbers jump](../jumping-numbers.md).

**Likely cause,** by reading: a replica closed its round on answers from before the others had caught up. `doubtLog` then takes the founding for a start of most replicas on disks that may be old.
