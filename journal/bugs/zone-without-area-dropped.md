# Ground with no area was dropped from a zone

**Found by** the tester of the clients (a model). The developer (a model) found the TopoJSON case by reading.

**How it showed.** A circle that a drawing tool had saved as a polygon of its centre was dropped with no note if another polygon had its zone's name. A bettor there was `proven_clear`.
So was an outer ring that was repeated as a hole. A TopoJSON feature of the type `null`, which simplifying leaves of a small polygon, was dropped whatever its name.

**Cause.** Only the whole of a zone had to have an area. Rings without one were skipped, and nothing counted them.

**Fix.** In zones, a feature that is only a point, a line, one repeated position or nothing is refused. So is an outer ring that its holes cover, and a ring with no area that is over 2 m from the rest of its zone.
A nearer one is a sliver, and is noted. A border notes all such rings, refuses one with a radius, and weighs a covered ring as it does other flaws.

**Wrong guess.** Refusing them in borders too would refuse published maps: us-atlas has a collapsed part in Delaware, and world-atlas one in North Korea.

**Cost.** Zones from a file that lost small places to rounding are refused, as the states of us-atlas are for Delaware's part. So are label points that are features of their own.
In 1,113 readings of the lab's map, the samples, us-atlas and world-atlas, every border kept its hash, and Delaware's were the only zones that were newly refused.
A border still fills an enclave that its file has collapsed, since its outline is not there to read, and now says so.

**Tests.** `TestGroundWithNoAreaIsNotDroppedFromAZone`, `TestASliverAtTheEdgeOfAZoneIsNoted` and `TestABorderSaysWhatHasNoArea`.
