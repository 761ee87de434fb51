# A review of restarts, slices, and late changes to checks

An independent tester (a model) wrote none of this code.

## An outside checker's complaints

A checker that was written for 0.5.0 records what clients see while three replicas, coordinators and verifiers fail. In a run of 45 s it named three promises. It is out of date in each.

| Promise | Cases | Why |
|---|---|---|
| A verdict names its waivers and its rule | 2,484 of 2,484 | It requires rule 2. Cluster version 2 has rule 3 |
| `verifiers_down` comes with figures | 1 of 7 | [Rule 3](../docs/judge.md) gives none on one report, or on fewer than `min_verifiers` |
| Numbers have no gaps | 8 of 5,043 | They [jump](jumping-numbers.md) when most replicas start together |

A copy was changed to require rule 3, figures exactly where that rule gives them, and a jump only across such a start. It found nothing in 70 s of faults and 3,372 challenges.
Nor did it in 80 s of faults of verifiers and coordinators. There, 11 verdicts were `verifiers_down`, and the only one with a report and no figures had just that one report.

## Fixed

- [A new cluster's first number could jump](bugs/first-number-jumps.md).
- Keeping a suspect beside a bare quorum broke `min_verifiers: 8`. No ninth fits, so the suspect was kept in place of a stand-in that was as good, and the check needed its report. The new test passes before that change, and failed after it.
- The zones test repeated a check with a stalled verifier whatever its outcome, so it would have overlooked a wrong pass. A stall now excuses only a refusal.
- `--public-url` is off by default, and its comment did not say why, or when to set it.

## Second reading, with nothing changed

| Change | Finding |
|---|---|
| A new region is warmed at once | Sound. The revision is read before the work, so no change is missed, and the rests still bound the CPU |
| The auditor's test gives a hint | As strict. It asserts the same of the same verdicts, and never tested the second look |
| The upgrade's test puts back `ledger-progress` | As strict. A node that never heard of version 2 has no copy in its note, and the data folder must still be refused untouched. Nothing asserts that 0.5.1 refuses a note with a copy |
| The voter that forgets its vote loses its note | As strict, and no longer left to the step's parity. Its control still loses an entry |
| The Node test's relay ignores errors | As strict. They are the relay's own, and the assertions are on the client |
| A drill with relays has a fourth core | No limit or workload changed, but the host is gentler. Why an emptied replica never caught up in the starved run is still not known |

## Promises, copies and slices

Reading the promises, the list of coordinators, the barrier and the note's copy found nothing beyond [the earlier review](review-promises-and-copies.md). No model search was run.
A returning coordinator must wait while a replica and all serving coordinators are dead: otherwise one survivor could go back, recover with the dead replica, and ask only the old list.

A new test has three replicas upload, index and purge the same slices, with a slow and failing archive and a power cut after each erasure. It passed 45 runs, and failed 6 of 6 when slices' earlier versions were left.
It does not notice a swap that ignores its condition, probably since another replica's purge or a scrub repairs that.

**A wrong guess.** With six erasures, 4 of 33 runs did not purge in 30 s, which looked like a deadlock over the index. In the one that was examined, no replica had cut its log after the last erasure.
That is by design: after a burst of four, such cuts are five minutes apart. The manual did not say so.
