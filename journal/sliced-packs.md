# Erasing without writing a whole pack again

## The problem

An erasure wrote again each pack that had the subject. A daily bettor of ten years is in 3,650 packs of 173 MB.

## Options

Only the last was built, since arithmetic did not make the choice close.

| Option | Uploads for that bettor | Against |
|---|---|---|
| A key for each subject, which is destroyed | None | The keys become data that cannot be replaced, and grow with history. Every backup needs them, and an old one brings them back, so they need this same purge. Records no longer compress, and every old pack must be written again |
| Personal fields apart from the bulk | Nearly 630 GB | The bulk is personal: over 400 of 517 bytes are the subject's key and signatures over it |
| S3's copy of parts within the server | 19 GB or more, as a part has at least 5 MiB | An unfinished multipart upload holds data that no listing of versions shows |
| **Each block an object of its own** | 2.1 GB | About 370 times the objects |

Slices bring no new problem with restores: a pack keeps its name, and files and backups keep their format.

## What a single object gave for free

- **One layout.** Two replicas may upload copies that are purged to different points. So slices end by counts of verdicts, which a purge does not change, and not by bytes.
- **A listing that finds everything.** A new head goes first. One that replaces a whole pack goes last.
- **Pages and blocks of one age.** A copy of a bucket can have a purged page and an older block. The page keeps a tombstone, which scrubs and the first pass after a move follow.

## Measured

One pack of 342,000 verdicts with random bodies, through package `pack` alone, so without the index or the claim. SeaweedFS, with 20 ms added to each request, on three overloaded cores. The erasures alternated.

| | Whole | Sliced |
|---|---|---|
| Erasing one verdict | 77, 73, 83 s | 7.3, 2.3, 2.6 s |
| Requests, MB up, MB down | 936, 173, 346 | 23, 0.57, 0.87 |
| Uploading and reading back | 511 requests, 65 s | 1,839 requests, 22 s, as 16 run at once |
| Reading one block | 1 request | 2 requests |

Through the API, with an S3 server in memory, erasing 8 of 84,992 verdicts uploaded 13% of the archive, where 0.5.1 uploaded all of it.

With a shard of the index for each context, the daily bettor extrapolates to 6.2 GB, plus 0.35 GB of listings for each replica, and to minutes at 20 ms a request.
That was not run, and nor were a thousand erasures a day. A pack from before the upgrade costs the old price once, and is sliced by it.

## A wrong guess

I took a listing by prefix to be cheap. SeaweedFS reads a whole folder to list one object's versions: 0.92 s among 20,000 objects, and 2 ms in a small folder of the same bucket.
So each pack's slices have a folder. The heads still share one, and a purge lists the versions of each head that it visits. On SeaweedFS, ten years would therefore miss the hour.
