# The earlier testers' scripts

All 336 ran once at 3ca94d61, with no controls, some 30 at a time on 17 cores of a busy machine. The product changed [once more](bugs/ruling-dies-with-its-signer.md) after that.
**319 held, 11 broke, and 6 did not get through their set-up.**

| Folder | Held |
|---|---|
| `access` 3, `answers` 13, `claims` 9, `clients` 12, `faults` 11, `history` 9, `hosts` 5, `ledger` 9, `libraries` 13, `limits` 4, `migrate` 3, `nemesis` 4, `oncall` 10, `public` 14, `recover` 10, `reports` 3, `scale` 5, `sportsbook` 4, `stress` 11, `upgrade` 3, `verdict` 7 | All |
| `backups` | 11 of 12 |
| `cobalt` | 16 of 17 |
| `gray` | 12 of 13 |
| `keys` | 22 of 23 |
| `marks` | 15 of 19 |
| `networks` | 10 of 11 |
| `operator` | 11 of 13 |
| `quorum` | 12 of 14 |
| `record` | 20 of 21 |
| `servers` | 8 of 9 |
| `timing` | 20 of 22 |

## Broke

| Case | Cause |
|---|---|
| `marks/k4-stranded-entry`, `number-used-twice` | [Open](bugs/k4-stranded-entry.md): every node but a cut-off leader is rolled back |
| `quorum/removed-coordinator-awaited`, `coordinator-beside-the-other-replica` | [Open](bugs/restart-needs-running-coordinators.md): a restart beside an absent replica |
| `timing/extract-lacks-verdicts` | [Open](bugs/extract-lacks-verdicts.md) for an extract with no `--to` and no `--until` |
| `servers/cut-off-coordinator-blames-servers` | Open, and not traced. Honest servers had 5 missed slots, and 3 in a second run, but no flag or incident |
| `gray/replicas-slow-disks`, `networks/longer-route` | Asks were refused for stalls. Each held in a second run on a quieter machine |
| `cobalt/edit-drops-verdict` | It counts [any flag as a REJECTED's](bugs/flagged-without-a-rejection.md). The log and the statement agreed |
| `timing/slow-with-the-coordinators` | It wants those verifiers set aside, and they are timed by their wall clocks instead. Nobody outside was CONFIRMED |
| `record/resubmission-after-new-signing-key` | Intended |

## Failed their set-up

| Case | Then |
|---|---|
| `marks/k9-replaced-history-resumes`, `replaced-history-resumes-after-restore` | Their new history has two verifiers of five, so its coordinator now needs `--without-witness`. With that, both held |
| `operator/moved-archive` | It wanted `status` to pass before the last packs were copied, and so fails at 618f89b7 too. Without that demand it held |
| `backups/backlog-never-ships`, `operator/second-restore-erasure` | Both held unchanged on a quieter machine |
| `keys/recovery-key-at-quota` | It ran out of time, and was not run again. It had held at 618f89b7 |

In an earlier run of all, at 618f89b7, four more broke. `stress/capacity-falls` is [open](bugs/capacity-falls.md). `scale/4-tenants-times-packs` had 1,529 bytes a pack for a limit of 1,000, which was not traced.
`servers/erasure-never-ends` and `stress/route-grows` broke on crowded cores, and then held.

## What was adapted

A second reader (a model) found these easier to pass than the originals.

| Cases | Change |
|---|---|
| Those with `cobalt/two-towns.sh` or `servers/rig.py` | Verifiers within 25 km are now [one metro](bugs/one-metro-three-names.md), so the ring is six times as wide, with an `error_km` of 40. Larger discs make a false flag less likely |
| Those that age verdicts | They also move the monotonic clocks, since a leap of the wall clocks no longer expires anything |
| Three of a force on a minority, and `answers/force-without-coordinator` | The force is now refused, so they go on as an operator would. They do not check why it was refused |
| `libraries/sign-out-clears-travel` | Its sessions share a store. Without one it broke, until a session [required one](session-store.md) |
| `faults/going-back` | It goes back to 0.5.1 and not 0.2.0, with the replicas' lists |
| `recover/take-archive-does-nothing`, `cobalt/long-list-repeated` | Their set-ups repeat changes that get retry-later |
| `libraries/feed-least-age-after-restore` | Three more days pass before the erasure |

Others only have the flags, calls and files that the product now asks for. Two scripts hold only because a sentence has left the manual, and two would hold on any refusal.
