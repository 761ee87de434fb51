# Exclusion zones, and what an older gate makes of them

A state bars bets from tribal lands and some venues. The only way to say so was a hole in the border. A model that played a sportsbook's engineer found that one
stadium then took Arizona from 93% confirmed to 23%, since the area that timing leaves is tens of kilometres wide. Moving a hole also changed `region_hash`, which failed every open token.

## A layer beside the border

Zones now have their own hash, and the outcome takes no notice of them. `go test ./internal/geo/judge -run - -bench Zones`, 2,000 bettors on fibre in Arizona, once, on a busy machine:

| Zones, each 600 m wide | Confirmed | Proven clear | Judge, µs |
|---|---|---|---|
| None | 95% | | 20 |
| One in the far north-east | 95% | 100% | 25 |
| One in Phoenix | 95% | 39% | 23 |
| 20 where people live | 95% | 0.4% | 22 |
| 2,000 | 95% | 0% | 23 |

So a real state's zones rest on the device's word, and the claim says so. All zones share one index, which is why their number costs nothing.

The first idea was to call a key clear if the signed circle `within` misses every zone. It was dropped before it was built, because it is unsound. With copies of a key, two
figures may be true of different copies: one confirms from inside the stadium, while another beyond the border gives the small circle. The proof instead needs one disc that is
both wholly inside and clear, and an area that stays clear with any one report left out.

The ask and the gate each have a switch for the device's word. With only the gate's, the regulator's log would say `neither` for bets that were rightly taken.
With only the ask's, whoever can ask could turn zones off for every gate.

## Older gates

Go and TypeScript gates of 0.5.1 decide for themselves, and ignore claims that they do not know. They would take CONFIRMED from inside a stadium, and `near` from a mocked device.

| Option | Why not |
|---|---|
| Change `outcome` | Nothing that a device states may do that. |
| A `crit` header | The released Go gate does not look at it. |
| Another `typ` | The released gates would report a forgery, and a stock library would still pass it. |
| **`exp` of 1, and the true life in `life_seconds`** | Chosen. Every reader checks `exp`. |

Setting `exp` to `iat` is not enough, since a gate's clock may be a minute behind. Only verdicts that an older gate would misread get it. On a running cluster,
0.5.1's example passed with no zones, with a rule and with a far zone. With the stadium it refused the verdict as stale.

## What is left

- The parser leaves out the area where rings cross. For a border that is the safe side, but for a zone it is not. It is at most 0.1% of the zone, and the upload notes it.
- A tenant's zones hide the operator's, as its borders do. The upload says so.
