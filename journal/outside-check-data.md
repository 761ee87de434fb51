# An outside check of backups, the index, extracts and cells

> This ran on work that did not land. The key that only backs up is not in the product. The fixes were taken over for 0.7.0. See [what was kept](refused-work.md).

By an independent tester, a model, who had written none of it. It then wrote the fixes below and [the key that only backs up](backup-key.md), which so have had no second reader.

## The promises

| Promise | Where | Checked by |
|---|---|---|
| The bucket and the recovery key are all that a recovery needs, and verifiers are left alone | operations-recovery | Record |
| It loses at most 10 s of verdicts, and only the log's end | The plan | Record, at about 20 checks a second and not at the peak |
| An erasure, hold or revocation that was answered survives it | erasure | Record, reading |
| No challenge gets a second verdict, and no number is given twice | promises | Record, of the log only |
| "The data is gone" holds for disks, backups and every version in the bucket | erasure | Record, reading |
| A search by subject or context finds every returned verdict, and none that is erased | ledger-storage, erasure | Record |
| No writer of the bucket can falsify the index unseen | threats | Reading |
| An extract has all that match, and fails `verify` without one of them | auditor | Record, reading |
| A key held to regions gets all of their verdicts once, no other, and each erasure | api | Record, reading |
| A cell that is loaded, frozen or restored stops no other, and holds none of their subjects | cells | The authors' `.ci/cells`. No record of my own, and the code was not read again |

## Method

Three replicas with a window of 256 KiB, two coordinators and five verifiers ran as processes on three cores. SeaweedFS, with versions on, stood behind a relay.
Four clients made checks for 400 subjects, a few far busier than the rest. Others erased, held, revoked, searched, made extracts and followed a regulator's feed. Every call and answer was recorded.

The faults came in an order drawn from the seed: the leader killed or paused, a coordinator killed, and the bucket cut off, losing its answers, or frozen so that requests land late, once while the leader died.
Then every replica and coordinator was destroyed with its credentials and lists, just after an erasure, a hold and a revocation. After `recover --keep-authority` and 12 to 18 s of load, all were destroyed again. With an even seed the bucket was down for that.

## Runs

| Run | Commit | Verdicts | Erasures, holds, revocations | Searches, extracts | Lost at the first loss | At the second | Broken |
|---|---|---|---|---|---|---|---|
| 1 | 0270a758 | 2,408 | 14, 15, 16 | 114, 32 | 55, in 2.1 s | 31, in 1.4 s | None |
| 2 | 0270a758 | 3,182 | 14, 15, 15 | 111, 30 | 44, in 1.3 s | 497, in 15.9 s, with the bucket down | None |
| 3 | 0270a758 | 2,530 | 15, 14, 15 | 102, 27 | 44, in 1.8 s | 31, in 1.5 s | None |
| 4 | c3837929 | 2,940 | 15, 14, 14 | 111, 31 | 37, in 1.7 s | 272, in 14.0 s, with the bucket down | None |

The 10 s hold only while the bucket works: checks go on without it, and the second losses of runs 2 and 4 were not held to them. `.ci/cells` passed.
As a control, a program that does not wait for the bucket failed run 4's faults: revoked keys worked again.

Run 1's search of the bucket for erased names proved little, since packs are compressed. From run 3 it opens every frame, and must find the contexts that were not erased.
The backup's old versions are encrypted, so those are held to their names: no piece of the log from before an erasure may be left.

## Findings

The record broke no promise. Reading found the first of these, and the second was a known issue.

| Fault | How it showed | Fix |
|---|---|---|
| **For up to 3 s after `take-archive`, a replica still took itself for a rehearsal** | An erasure, hold or revocation was answered while the bucket lacked it | A request that is about not to wait reads the claim afresh |
| The leader believed the bucket's listing | An overwritten piece, snapshot or list left the age at 0, and a recovery short or impossible | It reads them back in turn, and puts them again |

Each has a test in `internal/ledger/shipping_faults_test.go` that was seen to fail without its fix. My first test of the first passed without it: it took the archive before the replica had first looked at the claim.

A replica cannot decrypt the backup, but it can check the signature, which also covers an earlier leader's objects. Remembering hashes would not, and comparing sizes would miss a copy of the same size.
It reads at most 64 objects or 64 MiB a minute, so a backup of 2 GB takes half an hour. Of the list it reads each piece's size and first 4 KiB, since commands wait meanwhile. That finds a replaced piece, but not a flipped bit further on.

Two known issues stay open, and now have cases: [a late upload of the index](bugs/late-index-upload.md) and [a flood across cells](bugs/flood-across-cells.md). [A pack that is put back purged](bugs/purged-pack-put-back.md) is open too.

## Wrong guesses

- That a verdict in flight could be dated before the head that closes an extract. The head has the time of an applied entry.
- That a restore during an extract could hide a verdict. The manifest is completed only against the same root.
- That a regulator's key could read other regions' counts through the console's routes, which take any key. They test the scope themselves.

A regulator does see the pseudonyms of all the tenant's erasures, and gaps in the numbers, as the API says.
