# Review of steady time, rule 3, the readers and the lab's distances

A tester who wrote none of it, and who was a model, read the changes since 0.5.1 and tried to break them. Each fault below had a test that failed first.

## Found and fixed

| Fault | Cause | Fix |
|---|---|---|
| A force or a restore lost changes to the catalog, and verdicts that it should have set aside. It could also count a leap of the clocks as measured age, by which verdicts expire | It dropped the start of an epoch from the unconfirmed entries. From cluster version 2 on that entry takes a revision, so later conditions were off by one. Later entries also had its dates | It is kept, marked as unconfirmed. A step that was not measured starts from the log's time alone |
| A coordinator's steady time was off by all leaps so far, until its next read of the catalog | It converted a time of an epoch that a restore had lost, as if that were from before all steps | It takes a reading only in the last epoch |
| With `min_verifiers`, a verdict with too few reports had no `retry_hint` | The hint needed the figures, which rule 3 withholds | It goes by the reason |
| A polygon in a KML `Metadata` was joined. A zip's text file of named corners was passed over. `next`, `hasMore` and STAC's `context` did not mark a partial download | Gaps in the lists | Refused |
| A placemark that was unticked in Google Earth widened the region with no word | Visibility is no part of the geometry | A note. Refusing it would also refuse files that hide everything |
| Files in the style of uMap and Earth Engine, and members such as `author` and `@id`, were refused | They were not known to be harmless | They pass, unless they hold a ring |
| Łódź and Lodz were two metros | Unicode does not take ł, ø or đ apart | A short table |

No test packed format 4 once format 5 was current. Packs and purges are now tested on both, mixed.

## What held

- Every sample border reads as it did in 0.5.1. None of 48 variants of a GeoJSON and a KML file was misread.
- A check that straddles `upgrade finish` has one verdict, of the rule at its first submission.
- `missed_per_million` equalled a separate count from the history of a run in which two of three replicas were paused. A backend 2,965 km from its nearest zone had no answer in under 31.5 ms, where fibre needs 29.6. Only the resubmissions after a run skip that distance, and they are in no wait.
- By reading only: replicas record the same last numbers at a leap, no client follows a redirect, and a purge ends only on a whole listing. No real bucket or 0.5.1 node was run.

## Left

- Two towns whose names differ only by an accent, such as San José and San Jose, are one metro until one is renamed. That cannot confirm a check wrongly.
- A download that gives only a total under a name of its own, such as `total_count`, is taken as whole. So is a circle that is drawn as a Point with a radius, which is ignored like any point. Both leave area out.
- In `three-sites` and `herd` the servers' stream has no `backend`, so its trips to the coordinators are as short as the first zone's.
