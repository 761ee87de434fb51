# Decoded zones took nearly three times their room

**Found by** the tester of limits, a model, on real processes at 217042ec.

**How it showed.** A tenant gave each of 190 regions 2,000 small zones, and asked once in each. The coordinator's heap stayed over 2,100 MiB, though shapes may take 768 MiB.

**Cause.** The estimate counted only rings and points. Each zone is a whole region, with a cache of 4 KiB and two indexes.

**Fix.** `Zones.Footprint` charges 6 KiB for each zone.

**Cost.** Fewer sets of many small zones stay decoded: about 50 of the largest.

**Test.** `TestZonesAreChargedForTheMemoryThatTheyTake` in `internal/cluster/catalog` compares the estimate with the heap.
