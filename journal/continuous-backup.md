# Backing up all the time

## The problem

A tester (a model) destroyed every replica and lost 2,845 of 3,688 returned verdicts: all since the last `regioncheck backup`. That command's cron job needed a replica's credentials, which are as strong as an admin key.
And `recover` always made a new authority, so 400 verifiers and 9,000 agents each needed a visit.

The designs were compared by argument, and only one was built. The code is `internal/ledger/shipping`.

## Who writes it

| Option | Against it |
|---|---|
| A fourth role, with a certificate that only reads the log | One more node to enrol, renew and watch, and it still reads every verdict |
| A follower | It must be chosen and fenced, and can be cut off without knowing |
| **The leader, to the archive that it has** | Its uplink carries the log once more: 20 MB/s at the peak |

So no credential backs up. An off-site copy needs only a key that reads the bucket. The reader writes an ordinary backup folder, and `restore`, `recover`, `backup check` and `backup audit` go on from there.
The claim that keeps a rehearsal from purging keeps it from backing up.

A deposed leader could delete rows that its successor's snapshot shares. So names have the term, each term puts its own base, and a sweep lists first, then confirms that it leads, and deletes only what it listed.
An election therefore uploads the catalog again.

## The key

| Option | Against it |
|---|---|
| The recovery key's public half | Only its secrecy makes a keyring in the bucket believable. Each new recovery key would have the log written again. |
| A second key from the recovery secret | Every upgraded cluster would have no backup until someone fetched the offline key |
| **A key derived from the active authority** | A new authority has the log written again |

The archive's list already had every keyring, so the recovery key finds the backup's key and the authorities there. Encryption is the standard library's HPKE, as for the keyring. age would have added streaming, which pieces of 8 MiB do not need.
Objects are signed too, since anyone can encrypt to a public key. A revoked replica's signature still counts, or each replaced replica would leave a hole. A theft revokes the authority.

Packs are not encrypted to this key, since replicas must read them.

## What waits for the bucket

Commands wait for the list, and not for the log, which may be gigabytes behind. Making every listed change wait was simplest, but then no replica could be replaced while the bucket is down, and a new API key's secret would be lost with its answer.
So ten routes wait, and a new one must ask to. A ledger that only reads its archive does not wait: a rehearsal must be able to erase.

`--keep-authority` is not the default. Only the operator knows that nothing was stolen, 0.5.1's runbook starts verifiers from the recovered folders, and a rehearsal under the real authority would replace the real ledger.

## Figures

`.ci/archive bin/regionlab ledger --dir DIR --replicas 1 --body 1000 --backup=BOOL rate:18000:20s recover`, in turn. One replica, the load and SeaweedFS shared three cores and a disk of a busy machine.
Three replicas did not fit: the one run had a p99 of 1.7 s, a store that was not ready for its first 10 s, and a backup 14 s behind.

| | p99 of a save without, ms | With | Verdicts missing at a kill | Peak memory, MB (255 without) |
|---|---|---|---|---|
| A round every 2 s | 352, 13, 20 | 415, 125, 103 | 34,000, or 1.9 s | 474 to 505 |
| **Also once 3,000 verdicts wait** | 9.2, 7.1, 5.3 | 17.0, 11.4, 11.5 | 1,500 to 2,200, or 0.1 s | 296 to 315 |

The machine was quieter for the second row, so its gain is not all the change's. How much of the remaining 4 to 8 ms is the store's use of the same cores was not measured. The leader's CPU for a verdict did not move beyond the noise of 3 µs.
With the store frozen, one run under the first row's conditions kept 18,000 a second at a p99 of 50 ms.

Fetching and restoring 360,000 verdicts took 4 s. By arithmetic that is 20 s for the default window, and under 3 minutes for the eight that a long peak leaves.

`.ci/runbooks disaster` has five replicas and about 12 checks a second. In three runs the service was back after 8, 10 and 8 s, and the oldest lost verdict was from 1.0, 0.8 and 0.9 s before the disks.

## What went wrong

- The age sometimes read 57 years. I blamed entries with no time, and that fix changed nothing. The age had been counted in the ledger's time, which steps at the first epoch.
- The first six benchmark runs showed no cost, because the benchmark's ledger was at cluster version 1 and shipped nothing. The step `recover` showed that.
- The drill `archive` failed on three cores, where it asks for four. It stalled in the same way with shipping compiled out, and passed with more cores.
- A plain delete in a bucket with versions leaves a marker, which would be 43,000 a day for each listing to pass. The backup's objects are deleted by version.

## Folder backups

Each run listed the whole bucket: 490 pages at ten years. It now asks for the newest 128 packs and 128 spread over the rest, so a single missing old pack is left to `backup check` and the replicas' scrubbing.

## Left open

- After all replicas restart, the backup and those ten routes wait 30 s for the claim, or 15 minutes in a bucket that keeps every version.
- A new leader that cannot reach the bucket counts the age from its election.
- A writer of the bucket can delete the backup's end unseen.
