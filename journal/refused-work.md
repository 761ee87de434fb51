# What was kept of the work that did not land

CI refused the last work on 0.6.0 (bcc2d3bd), because a test [failed by chance](bugs/search-misses-compacted-file.md). Its commits are gone, but its files survived. The lead, a model, went through their differences from 217042ec.

## Kept

| Bug | Entry |
|---|---|
| The race detector crashed in fake time | [race-detector-crash](bugs/race-detector-crash.md) |
| The ledger's test rig could deadlock | [rig-deadlock](bugs/rig-deadlock.md) |
| A worker's answer could leave under a mark that did not cover it | [worker-answer-under-other-mark](bugs/worker-answer-under-other-mark.md) |
| `verify` passed an extract that lacked verdicts | [extract-lacks-verdicts](bugs/extract-lacks-verdicts.md) |
| An idle spare was taken for a stuck member | [spare-taken-for-a-member](bugs/spare-taken-for-a-member.md) |
| A force was advised beside peers of another protocol | [canary-advises-force-again](bugs/canary-advises-force-again.md) |
| On slow disks a repeat never got its verdict | [slow-disks-starve-repeats](bugs/slow-disks-starve-repeats.md) |
| Agents piled up handshakes | [abandoned-handshakes](bugs/abandoned-handshakes.md) |
| A flood of hellos held reports back | [flood-holds-reports](bugs/flood-holds-reports.md) |
| A spare verifier stayed idle when it was needed | [paused-hot-verifier](paused-hot-verifier.md) |

So were the stricter check of jumps in `lab/check/history`, and three cases of open bugs. Its fixes of the backup, of circles in borders and of travel went to those who rebuilt those parts.
The stored files of 0.6.0 in `internal/released` were made again with 217042ec's own program.

## Left out

- The API key that only backs up, which is a feature.
- Speed work: remembered signatures, the stream's second lock, marks compared from memory, scans by revision, and the parallel start and fold of a large fleet.
- A pass over the manual's wording, and the figures of its runs on virtual machines, which are in this journal.

## Bugs that it found and did not fix

- [A stalled worker's mark stops the ledger](bugs/stalled-worker-stops-ledger.md).
- [A late upload of the index](bugs/late-index-upload.md), [a flood across cells](bugs/flood-across-cells.md), [a rush on five replicas](bugs/five-rush.md), [reads that move the lead](bugs/reads-move-the-lead.md) and [a third failing seed of admission](bugs/admission-other-seeds.md).
- On disks that take over 1.5 s to sync, a repeat of a verdict that was delivered gets `unavailable`.
- Two sound replicas once gave no verdict beside a half-working third. That is not explained.
- A spare's five minutes begin again whenever a look finds no leader.
- A caller's timeout ends the indexing of a large fleet, which then starts again. Its fix was part of the speed work, and had no test.

It also found `lab/promises/rules_losses.go` and `.ci/upgrade` [looser than in 0.5.1](review-release-checks.md). The stricter forms were in a commit that is gone, so both are still to be written.
