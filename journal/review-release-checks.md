# A second reading of the checks and late changes before 0.6.0

> This reviews work that did not land as a whole. See [what was kept](refused-work.md).

By a second reader, a model, who wrote none of them. It covers 217042ec to 88fe700c. Only the judge was run, and no product code was changed.

## The doubted anchor

[The outside check](outside-check-ledger.md) found no anchor in one of 47,762 CONFIRMED verdicts, and did not keep the record.
So its geometry, its boxes and six of its verifiers were put around the judge, in one process.

| Two million cases each | CONFIRMED | With no true disc inside | Alarms by the checker's rule |
|---|---|---|---|
| Provers drawn much as it draws them | 914,597 | 0 | 0 |
| One disc stretched to within 15 m of the border | 488,735 | 0 | 6,886 |

In every alarm the anchor was 0.39 to 0.91 m inside. **The checker's rule is wrong:** it takes the published radius, which is rounded up to a metre. It should compute the radius from the round trip.
`TestAnAnchorIsDecidedToUnderAMetre` now pins the judge's side, and fails if the judge grants half a metre.

The first row was expected to show the alarm, and did not. Real runs had 4 anchors within 150 m in some 10,000 verdicts, and 1.8% of those within 15 m raise it.
That gives about 3% for one alarm in all the runs. Reading the checker's borders by hash, its policies and the judge's cache of sites showed no other cause, but one is not ruled out.

## Are the checks as strict as at 8cff8e7d?

| Check | Finding |
|---|---|
| `history`: order, reads, lost and changed verdicts | As strict |
| `history`: repeats | As strict again, at any distance |
| `history`: gaps | Looser by design, as [numbers may jump](jumping-numbers.md). A jump needs its own outage, at its place, and must go to the time in every log |
| `rules_losses.go` | Stricter on a number used twice. **Looser on gaps:** where most replicas start, a gap of any size passes, even of one. A returned verdict that is lost still fails |
| `.ci/upgrade` | **Looser.** Its checks use only the old client. It no longer makes a check after each restart, which it leaves to the drill `upgrade`, nor requires that a force does nothing among mixed releases. It adds the finish, old libraries and the old release's refusals |
| `--allow-incomplete` in tests | As strict, since it is 0.5.1's behaviour. But the drill `upgrade` gives it after the finish too, so it would miss an absent manifest |
| `.ci/race` | As strict. Its patch locks only a context that timers already shared |
| Planted bugs, known cases, rigs, `forward_test.go`, the roll's benchmark | As strict or stricter |
| `ledger_test.go` | Looser by design: a coordinator may read committed entries, for backups. Three other refusals were added |
| `released` | As strict on earlier releases. Raw catalog values are compared as bytes |
| The outside checker | Its journal entry's table is right. Jumps have more causes and any size, and either rule passes for 5 s after the finish |
| The testers' ten adapted files | No final assertion changed. Five scripts' set-ups did: `least-age-enrolment` waits 60 s for its flag, not 30, and `moved-archive` excuses a status that names a pack not yet copied. `force-without-coordinator` now shows a refusal, and then a force with the coordinator |

## The product

No wrong answer, loss or ungated format was found in the changes to `evidence`, `client`, `geo`, `protocol`, `worker/watch` and `worker/backups`. `cluster` and `agent` had none.

Two changes refuse what 0.5.1 took:

- `verify` fails on 0.5.1's extracts, and on all before `upgrade finish`, without `--allow-incomplete`. Until the finish, its advice to ask for a new extract cannot help.
- A border file is refused if it has a point with a radius.

Not read: changes to the ledger, coordinator, node, commands and `worker/admin`, most new tests, and the rest of `lab/promises` since 8cff8e7d.
