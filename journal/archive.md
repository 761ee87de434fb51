# Packs, snapshots and an archive

## The problem

Every replica kept every verdict in its log, at 1,130 bytes with the index: 145 TB each after ten years of Northline, and weeks to
replace one. [ledger-storage.md](ledger-storage.md) had avoided snapshots on purpose, so the aim was the least change to consensus.

## Who packs

| Option | For | Against |
|---|---|---|
| Recode the log itself, and keep every entry | No snapshots | A new replica still applies all history, and no verdict can ever change or go |
| The leader packs, and the log records it | One list of packs | A new kind of command. Followers must fetch each pack, or be stuck when the leader's disk dies just after the commit |
| **Each replica packs by itself, at cuts that follow from the log** | Nothing new in the log. Three independent readings of the same entries must give the same name | The work is done three times |

Only the last was built. A pack is named by its content's place in the chain, not by its bytes, so a change of compressor does not part the replicas.

The snapshot must hold the catalog as it was at the cut, which the index has long since left behind. Taking it at the moment of the cut would put a
write of the whole catalog on the path of a save. The entries are applied again to an index in memory instead.

## Snapshots in Raft

The library's way sends the snapshot in a message and swaps it in under a running node. Here every start already is a recovery that peers
handle, so a replica writes the snapshot and starts again. The first sketch stopped there, and had two faults. With one of three dead, the
restarted replica could not have finished asking its peers. And a replica that had lost its disk would have counted as whole. The new run therefore
inherits what the old one had settled.

Keeping each term's first index, and not only the last, let the checks for conflicting logs and rollbacks stay as they were.

Without the rule that a snapshot which is no longer needed is refused, the seeded simulation lost an entry in only one of about 770 runs. So that
rule has a scripted test.

## Single use without the archive

A save asks whether its challenge has a verdict. If that could reach the archive, a slow bucket would stop every check, and replicas could
disagree. The snapshot keeps the ids that had not expired at the cut. Any other packed challenge is expired, which changes no state, and the
coordinator then looks it up alone.

## What a second reading found

Each was shown by a failing test first.

- Reads of verdicts and of the catalog shared a connection's four large replies. Four reads of an archive that hung made the catalog stale,
  which stops every check. The catalog now has four of its own.
- The chain covers neither ids nor subjects. A block could be written again with another id, and a lookup then said "no verdict".
  The directory now has their hash.
- A snapshot was matched to a backup by term alone, and old disks use terms again. The next backup then replaced the only copy of the lost
  verdicts. The times are now compared too, as they are for marks.

## Bytes

33,109 records of `regionlab run kickoff --scale 0.03 --seconds 70`, under the default rule, with 5.9 reports each and no context. They took
1,028 bytes each in the log.

| Part | Bytes a verdict |
|---|---|
| Signatures, the subject's key and the nonce | 417 |
| The judgement's figures | 32 |
| Verifiers' clocks | 16 |
| The hint | 13 |
| Round trips | 11 |
| Which verifiers | 10 |
| Radii, given the round trips | 0.05 |
| All else, with both indexes | 18 |
| **Total** | **517** |

Half-aggregating a verdict's signatures would keep 32 bytes of each and 32 for all: 157 fewer, or 360 in all, which meets the goal of 400. It was
not done. The chain hashes the record with its whole signatures, and they cannot be got back from an aggregate, so every old token and export
would stop verifying. It would have to be a new record format, which no stock Ed25519 library can check. The saving is 20 TB in ten years.

## Size and speed

Three replicas, SeaweedFS 4.18 and the load shared three cores and one disk of an AMD EPYC machine, whose other cores were busy. One run. The verdicts are
29,382 real checks (`regionlab run kickoff --scale 0.04 --seconds 50 --keep-data`) under new challenges for a million subjects, each signed again with its
verifiers' keys. The signatures of those that were looked up were checked. The fill ran on two replicas, and the S3 server was restarted once in it.

    .ci/archive go run ./lab/study/ledgerbench -dir DIR -records NODES -pack-at-peak -beside 1000 \
        fill:3500000 settle lookup start export rebuild fill:35000000 settle lookup start export rebuild erase settle

| | 3.5 million | 35 million | Ten years, 128 billion |
|---|---|---|---|
| Packs | 5 | 126 | 490,000 |
| Bytes for each packed verdict, with its indexes | 527 | 527 | 67 TB in all |
| A replica's disk | 2.6 GB | 2.6 GB | 2.7 GB |
| Return after a kill | 0.19 s | 0.25 s | 0.5 s |
| An emptied replica catches up, beside 1,000 saves a second | 31 s | 26 s | The same, and 55 MB more to copy |
| 200 lookups of any age: median, slowest | 1 ms, 34 ms | 18 ms, 30 ms | 2.5 ms more |
| Reading from the archive, a second | 38,000 | 35,000 | The same |
| One subject in all history | 0.08 s | 1.8 s | 2 hours, so give times |
| Peak memory | 0.55 GB | 0.64 GB | 0.1 to 0.3 GB more |
| Erasing a subject with 44 verdicts: from reads, and from every disk and the archive | | 6 ms, 6 min 18 s | See [erasure.md](../docs/erasure.md#when-the-data-is-gone) |

The last column is arithmetic. Only the snapshot grows: one made up with 490,000 packs of two tenants was 55 MB, opened in 0.28 s, held 99 MB of memory and took
2.5 ms to search. It is written twice for each pack, in 0.4 s.

An earlier run, on more cores and beside 18,000 saves a second, replaced a replica in 19 s at 3.5 million verdicts and 20 s at 8 million.

A first try at the fill made only 6,000 a second. A third of a replica's CPU went on decoding each pack three times: when it was saved, before its upload and when it was read back.
The object is now compared with the file, which was checked when it was saved. Followers also let the leader upload first, where all three had sent the same object.

The erasure's run logged one failed try. A replica had begun to purge a pack that another then replaced, and kept its half-written copy. The check before saving refused it.

I expected packing in the background to cost saves little. On 12 idle cores with that shared disk, at 18,000 a second, their p99 was 9.1 and 8.8 ms without it, and
22.6 and 58.3 ms while packing and archiving ran. On the busy machine it was up to 211 ms. The aim was 5 ms more at most. So packing now waits for a peak to pass. A peak that outlasts eight windows still pays.

Below 3,000 a second packing does not wait, and **misses that aim**. The kick-off's load was held at 1,800 a second for 50 s, on 16 cores, with `--window 32MiB` and an archive.
Packing then begins at about 24 s, and makes a pack every 4 s, where the default window would make one every 140 s. All the replicas and the S3 server shared one disk.

| Honest bettors' p99, ms | From 6 to 24 s | From 25 to 49 s | Rise |
|---|---|---|---|
| Three runs | 65.0, 61.8, 56.2 | 73.7, 76.7, 73.2 | 8.7, 14.9, 17.0 |
| One, with the replicas' data in memory | 49.3 | 57.1 | 7.8 |

The median moved by about 1 ms or less. The slow seconds are those in which the replicas pack, which they all do at once. So the disk is not the whole cause. Letting them take turns was not tried.

## What the checks found

`go test ./internal/ledger/consensus -run RandomPacking -seeds 4000 -first-seed 1000` is 8,000 runs with 111,000 snapshots. None lost an entry. In two, service did not return,
and undoing the packing did not bring it back:

- Seed 1346, with one founder: two voters, and a learner whose longer log holds a promotion that never committed. A force lowers a voter's floor, but its next round
  raises it again before the other campaigns.
- Seed 2882, with five replicas: an emptied replica had reached its floor but not the newest change of members, so it still counted as emptied when two more did. The ledger stopped.

At 696564d, after the fix for the first (e54cc37), the same seeds lost no entry, and those two passed. Service did not return in seed 3011, which was the second again: the
replica reported that it had caught up, and a later round raised its floor before it had stopped counting as emptied. It now stops counting at the moment that it reports.
The floor already bounds what it may vote for, so this trusts nothing new. Delaying the report instead would have made the test pass and left the ledger stopped.
