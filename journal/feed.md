# A regulator's feed

A key that was made for New Jersey read Colorado's bettors, and never expired. One reader of `/v1/audit` got 6,000 to 9,000 verdicts a second, where the peak is 18,000, and never heard of an erasure.

## A scope of its own

Holding `audit` to regions would need a filter in some twenty routes, and in each later one. So a key that is held to regions has only the scope `feed`, which opens two routes.

## Erasures

An erasure does not name its subject, and after a purge nothing says which verdicts were the subject's.

| Option | Why not |
|---|---|
| Read the log again for redactions | The work grows with history. |
| Follow the tenant's numbered changes | A restore reuses their numbers. |
| Give the ledger's hash of the subject | A regulator could test guessed names against other states' erasures. |
| **A keyed hash on each verdict and erasure, followed by the catalog's revision** | Chosen. A reader learns only how many erasures the tenant made, and when. |

The first version looked for erasures only after a change by the tenant, or once after a recovery. That misses one which a replica's list brings back later. Now a ledger that has
ever been recovered looks at every new revision. Each look reads all the tenant's erasures, which will need an index at some 100,000.

## Speed

The feed leaves out tokens and evidence, has pages of 10,000 and is compressed. `go test ./evidence -run - -bench Feed -benchtime 1x`, with 31,834 verdicts, and the whole cluster and
the reader on two cores that other work was also using:

| Route | Verdicts a second, in turn | CPU for each in the last run, µs: reader, coordinator, worker, replica |
|---|---|---|
| `/v1/audit` | 2,678, 2,867, 2,463 | 43, 22, 79, 23 |
| `/v1/feed` | 5,650, 7,982, 7,034 | 18, 14, 43, 19 |

That is 2.1 to 2.9 times as fast. The three changes were not timed apart. **18,000 a second has not been shown.** A page's steps run one after another, so the next things to try are
encoding a page on several cores, and decoding a record once for both the filter and the claims.

[Bulk reads](bulk-reads.md) has what came of the first.

## Kafka

Piping lines to a producer would save the cursor before the broker had them. So the command runs the producer once for each page, and saves the cursor when that has succeeded.
With kcat 1.7.1 and librdkafka's mock broker, all 11 verdicts of a demo arrived, but out of order, since they were spread over partitions. An erasure must follow its verdicts,
so the guide names one partition. No real broker was tried.
