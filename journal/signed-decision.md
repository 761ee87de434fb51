# A signed decision, and a trial that refuses nobody

Most bettors are on broadband, so the best that they get is `near`. That decision existed only inside the Go and TypeScript gates. A backend in another language had
to write it again, and the audit log showed an accepted bet as INCONCLUSIVE, with no device and no limit.

[A later entry](doubted-confirmations.md) changes what a CONFIRMED with a doubt gets, and how the trial counts.

## The decision

The ask now carries the device and the limit, and `decision.Of` decides for the coordinator, the offline check and the Go gate. The TypeScript gate has its own copy,
which one table of cases holds to the Go gate's answers.

- The decision is stored, and not derived when a token is signed. A later change to the function then cannot change what an old verdict says, and `verify` would show the difference.
- `near_km` has no default. Any default would silently choose whom to keep out, so a device without it is refused.
- The gates still decide for themselves, with the ask's device unless they are given a newer one. A gate that wants a lower limit or another address than the ask had must not take the signed answer.

## The comparison

Each check has a least limit at which it would be taken, or none. So a region needs only a count for each of 30 limits, and memory does not grow with the period.
The ids of disagreements would grow, so the report keeps five of each kind, and `--disagreements` streams all of them to a file.

`go test ./evidence -run - -bench Compare -benchtime 1x -verdicts N`, with one coordinator and one replica on a busy machine of 32 cores, once each:

| Reading | Verdicts | Seconds | Peak MiB |
|---|---|---|---|
| One page at a time | 100,000 | 2.0 | 47 |
| | 1,000,000 | 17.6 | 48 |
| **Six pages at once, as an export does** | 100,000 | 1.0 | 67 |
| | 1,000,000 | 7.1 | 94 |
| The same, with everything on five shared cores | 300,000 | 5.0 | 74 |
| | 3,000,000 | 50 | 77 |

At those rates a day's 35 million would take four to ten minutes. The verdicts had just been saved, so this may leave out the cost of reading packs.

## What it shows

`regionlab run scenarios/homes-trial.json`, once, with a limit of 2,500 km. Every cheater's device fakes a position inside. The machine was overloaded, which lengthens round trips.

| Kind | Checks | Confirmed | Near | Too far | Other doubts |
|---|---|---|---|---|---|
| Honest, on broadband | 11,862 | 0 | 98.7% | 1.2% | 0.1% |
| Outside | 2,035 | 0 | 68.3% | 25.9% | 5.8% |
| Copies of a key | 2,075 | 0 | 74.8% | 25.2% | 0 |
| Behind a relay | 3,898 | 0 | 40.5% | 14.9% | 44.6% |

A cheater next door has a faster link than an honest home, so no limit separates the two. That is why the picture also draws the reference's fails that a limit would take:
with only the refusals, a high limit would look free.
