# `region_hash` depended on the processor

**Found by** the tester of verdicts' claims (a model), on a cluster.

**How it showed.** `region inspect` on arm64 printed another hash for a TopoJSON file than a service on amd64 had signed.

**Cause.** The compiler fused the transform's product and sum on arm64, which rounds differently.

**Fix.** The product is converted, which forbids that.

**Cost.** None on amd64. On arm64 such a file gets the other hash at its next upload.

**Test.** `TestATopologysHashIsTheSameEverywhere`, which `make test-arm64` runs.
