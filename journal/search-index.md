# An index of subjects and contexts

## The problem

A search by subject, and every purge, opened each pack with four requests. A search by context read every verdict. Ten years are 370,000 packs.

## Where it lives

Only the last was built. The sizes are arithmetic.

| Option | Against |
|---|---|
| On each replica's disk | 0.8 TB or more in ten years, where a replica has 3.6 GB, and a new replica must copy it |
| In the archive, with its hashes in the snapshot | An erasure changes the hashes, so every backup and lagging replica names pages that must be deleted |
| In the archive, signed by the leader | Certificates expire, and the index lasts ten years |
| **In the archive, with an HMAC under a secret in the catalog** | Whoever has a replica's disk or a backup, and can also write to the bucket, can falsify it |

An earlier version of a shard has only more entries, so a replay hides nothing. The index is derived data: no snapshot names it, and packs of any release gain from it.
Deleting it must not bring back the packs' own pages of subjects, which nothing authenticates. So once it has caught up, a pack that it lacks is read whole.
A block that lacks the verdict which the index promises is an error, unless a removal explains it. A verdict that was made to look redacted *before* it was indexed is not noticed. [Provable redactions](provable-redactions.md) have superseded that, and the wait for it to catch up.

Keys have 64 bits. I first chose 40, which is enough for lookups. But an erasure takes its subject's entries out without reading the blocks, and one in five would have taken a stranger's.

## Erasing contexts

A context's entry can be found only from the verdict. I first meant each subject's entry to point to its contexts, which needs an entry for each verdict. One constant subject would then put
hundreds of millions in one shard. So there is an entry for each block, and the order does the work: contexts, verdicts, and then the subject. The price is that a purge waits for a merge of its packs.
If a pack is lost and comes back already purged, its erased contexts' keyed hashes stay, and a search for one reports the pack as altered.

## Measured

`regioncheck audit` and the API, one replica, SeaweedFS 4.18 behind a counting proxy, all on three cores that also ran tests. So trust the requests more than the times. The packs have 36 verdicts each,
and were made at cluster version 1. Two thirds of the larger set were copied to the bucket by a script. Each subject has one verdict. The old and new runs could not alternate, since the upgrade is final.

| | 2,298 packs | 20,219 packs |
|---|---|---|
| Subject, 0.5.1, no added delay | 69 and 74 s, 9,300 requests, 1.0 MB. A third run timed out under other load | Not run |
| Subject, no added delay | 0.24, 0.27, 0.15 s, 10 to 12 requests, 0.3 MB | 0.61, 0.30, 0.48 s, 48 requests, 2.1 MB |
| Subject, 20 ms a request | 0.28, 0.26, 0.34 s | 0.70, 0.49, 0.46 s |
| Context, 20 ms a request | 0.31, 0.34, 0.42 s, 10 requests | 0.43, 0.74, 0.58 s, 48 requests |
| Erased and purged, 20 ms a request | 28, 18, 16 s, 203 to 400 requests, 2.8 MB | 78, 68, 66 s, 391 to 527 requests, 19 MB |

The cost is still linear, at two requests for each 1,024 packs. Ten years extrapolate to 720 requests in 13 rounds, and 40 MB.
Nearly all of a purge's bytes are its listing of the bucket for strays. The first indexing ran at about 30 of these packs a second.

## Sketched here, and later built in other ways

See [groups of packs](pack-groups.md) and [complete extracts](complete-extracts.md).

**A snapshot that does not grow as tenants times packs.** Give the index a third kind of key, for a tenant, whose entries carry its span in each pack. Once a segment is full, the snapshot keeps one
list of spans for all its packs, and 50 bytes for each pack. With 10,000 tenants that is 360 lists of 230 KB, or 100 MB. The shared spans bound reads, purges and expiry, and a lookup gives the exact ones.
`pass`, `usePackOf` and `lastExpiring` need those. Files of spans on each replica would be simpler, but take 85 GB. A ledger with no archive needs the index on its disk first.

**An extract with a proof that it is whole.** This index cannot give one, since its secret is the ledger's. Each checkpoint would also sign the root of a Merkle map from a subject's hash to the count and running hash of its verdicts.
An extract then carries one path, and `verify` folds its verdicts to the leaf. It is only as good as an auditor who rebuilds the map from the whole log. Without one, a signed count proves as much.
An erased leaf must keep its place without its name, so keys need a salt for each subject, which the erasure destroys.
