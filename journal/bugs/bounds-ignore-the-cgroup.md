# A coordinator's bounds do not shrink with its cgroup

- **Found by** the developer (a model) of [the limits of containers](../containers.md). **Open.**
- **Shows:** a coordinator accepts a cgroup of 256 MiB. Forty stalled bodies of 8 MiB then keep 321 MiB alive, which no collection can free.
- **Cause:** 384 MiB for bodies in transit and 768 MiB for decoded borders are constants. Only the heap's soft limit follows the cgroup.
- **Not tried:** shares of the cgroup. A small one would then have to refuse the largest uploads and borders, and say why.
- **Test:** `TestKnownBodiesInTransitCanOutgrowASmallCgroup`. Borders, servers and uploads have none.
