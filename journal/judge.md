# The judge's geometry

The judge has to be exact, quick (30 µs on the world's regions, 200 µs on 100,000 points) and the same on every
processor. GeoJSON's edges are straight on the map, and discs are round on the sphere, so no one library has both.

Times are from `go test ./internal/judge -run - -bench Judge -benchtime 0.5s -cpu 2`, on 32 AMD EPYC cores that other
work kept at a load of 20 to 100. Each is the median of three runs.

## Containment does not use the area's outline

Considered and not built: finding the arcs of the overlap and crossing them with the border. Arcs of nearly equal or
nearly tangent circles are where such code goes wrong, and a lost arc is a wrong CONFIRMED.

Instead the border is followed by segments in space to within 25 cm, and a disc is a ball. A ball holds one interval of a
segment, so "the border enters the area" is "the last entry comes before the first exit". The same test on a capsule's
axis, with the balls grown by its width, prunes the tree. Keeping the two last entries and two first exits answers
"with any one report left out" in the same pass, for 6 reports or 400. Containment is about 7% of the judge's time.

The price is a band of 40 cm in which the judge will not decide. Against the oracle (`go test ./lab/oracle -run
AgainstOracle -v -cases 3000000 -seed 7`), there was no wrong outcome. Of 282,705 cases that the oracle confirmed the
judge missed 5,792, or 2%, since that test aims many at centimetres from the line. It missed none that had a metre to
spare. A metre is 10 ns of round trip.

## The cost is in max_km_outside

A wrong guess: that containment would be the slow part. Three quarters of the first version's time went on bounding
the distance outside, which needs many searches for the nearest border.

| Mean µs a case | Tree split by position, exact leaves (491cd7f) | Tree that follows each line (b3a00fd) |
|---|---|---|
| World, `fibre` | 20 | 18 |
| World, `internet` | 63 | 32 |
| World, `broadband` | 48 | 30 |
| 100,000 points, `fibre` | 92 | 52 |
| 400 verifiers, `fibre` | 253 | 304 |
| Bound too large by, as a share of `within`'s radius on `fibre`: median, p90 | 1.4%, 2.6% | 2.5%, 4.8% |

A node that holds one unbroken stretch is close to its axis both ways, so a search can stop at the first node that is
straight enough. The second version also has looser targets (4% for 2%, and an outline 2.5% too large for 1%): the tree
alone took `internet` from 63 to 39 µs, in one run each. It was kept because the common cases got quicker. Only the lab
judges 400 reports.

The budget of look-ups trades the slowest cases against tightness. On `fibre`, with the 1% outline:

| Look-ups | p99 µs, one run | Too large by, p90 | At worst |
|---|---|---|---|
| 48 | 41 | 4.7% | 8% |
| 32 | 33 | 5.9% | 10% |
| 24 | 34 | 7.2% | 15% |

With 32, as kept:

| µs a case | Mean | p50 | p99 |
|---|---|---|---|
| World, `fibre` | 16 | 7 | 31 |
| World, `internet` | 31 | 16 | 34 |
| World, `broadband` | 31 | 13 | 25 |
| 100,000 points, `fibre` | 41 | 22 | 46 |
| 400 verifiers, `fibre` | 297 | 213 | 438 |

Percentiles take each case at its best of five runs, so they have warm caches, and the mean does not. The target of
30 µs is met in the mean on `fibre`. It is just missed on the slow maps, where nearly every area crosses the border, and
by the slowest 1% of cases.

The oracle found one real bug here. Two clearances from the border were added as chords, which overstates their angle,
so with discs of nearly 90° a cell inherited the wrong side, and the bound was 244 km too small.

## Regions are united in integers

S2 reads edges as great circles and passes a bow-tie. simplefeatures has a planar union, but its check of a ring names
the ring's first point and not the crossing, it refuses rings that touch themselves, as converted shapefiles have, and
its work cannot be bounded from outside. Only its R-tree is used.

On a grid of 10⁻⁷ degree every orientation test fits an int64. One routine adds vertices where edges meet and keeps the
edges with the inside on the left and the outside on the right. It validates a polygon and unites many.

What large and awkward files showed:

- The R-tree's bulk load is quadratic when boxes share a centre: 100,000 equal triangles took 59 s to refuse. Each box now
  grows by its own fraction of a step, and a million repeated edges are refused in 3 s.
- A winding count for each shared edge used up the work limit on a fine grid of neighbours. Edges that cancel are now
  dropped first, and 3,136 neighbours with 940,000 points unite in 5 s.
- Rounding moves a corner off its neighbour's slanting edge, and the crack would be border. A corner within one step of
  an edge is now put on it.

A border of 100,000 points parses in 0.35 s and one of a million in 2.6 s (`go test ./internal/region -run - -bench
Parse -benchtime 1x`, one run, at 491cd7f).

An edge over 180° wide is refused, not taken the short way. RFC 7946 says the long way and authors mean the short one, and
a wrong guess confirms people on the other side of the Earth.

## Bit for bit

`verify` compares `within` and `max_km_outside` exactly, and Go fuses multiply-adds on arm64, in package `math` too.
Comparing with a tolerance would not do: a search that branches on the last bit can end somewhere else. So products are
rounded explicitly, and `geo` has its own series for the sine and the arc tangent. This finds no fused instruction:

    GOARCH=arm64 go build -gcflags=-S ./internal/{geo,border,region,judge} 2>&1 | grep -E '\sFN?M(ADD|SUB)'

The pinned digest is the same with `GOAMD64=v1` and `v3`. It is also the same on arm64 under QEMU, which fuses as the processor does (`make test-arm64`). It has not been run on real arm64 hardware.

## The method as built

The area is convex. So if no point of the border lies in it, it is wholly on one side, and any of its points tells which.

1. **The border** is followed by straight segments in space, and held in a tree of capsules (`internal/geo/border`).
2. **Containment.** Each disc holds one interval of a segment. The border enters the area if those intervals overlap on
   some segment. Nothing is sampled, and holes and islands are segments like any other.
3. **A point of the area** comes from an outline: a polygon around the smallest disc, cut down along tangents to the discs
   until its middle is inside all of them. No cut enters the area, so an outline that vanishes proves it empty.
4. **`within`** is about the smallest circle around one disc and the outline of the others' overlap. An outline is at most
   2.5% larger than its area.
5. **`max_km_outside`** is, for a disc, its radius and its verifier's distance to the border. For an overlap it comes from
   halving the outline where it may be farthest out, for a fixed amount of work. On `fibre` that is too large by 3% of
   the overlap's radius at the median, and 6% at the 90th percentile (`go test ./internal/geo/judge -run Tight -v`).
6. **`min_km_inside`** is how much every disc could grow with the proof still standing, found by five halvings and
   rounded down.

| Error | How it is rounded |
|---|---|
| Segments and coordinates stray from the file's edges by up to 40 cm | Discs grow by that much before they are tested against the border. An area that clears it by under a metre may be `near_border`. |
| Floating point | The point of the area must be 1 mm inside every disc. Tangents and `within` move 1 mm outwards. |
| Bearings | A gap within 10⁻⁷ radians of 180° is a gap. A verifier within 1 m of the centre has no bearing. |

Go fuses multiplications with additions on some processors, so run `TestResultsAreTheSameEverywhere` with `GOAMD64=v3` too, which fuses as
arm64 does. `lab/check/oracle` tests the judge against a slow one that was written separately.
