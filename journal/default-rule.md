# The default rule, and figures that hold with it

With default settings, copies of a key behind one address earned CONFIRMED, and so did one lying verifier. Each had an
option against it. The signed `within` and `max_km_outside` described the overlap of the discs, which for copies is a
place where nobody is: they were false even when the option turned the verdict INCONCLUSIVE.

`regionlab run copies-and-liars.json --scale 0.4`, on 12 AMD EPYC cores and the first fleet, once each:

| | Both protections waived, as the old default | The default rule |
|---|---|---|
| Copies confirmed, of 10,826 | 5,707 | 0 |
| Others confirmed with a liar's help, of 10,666 | 718 | 0 |
| False figures | 25,055 | 0 |
| Honest checks confirmed, of 14,339 | 70.7% | 53.8% |

## Which set the figures describe

| Option | Holds against | Why not |
|---|---|---|
| The overlap | Neither | The fault itself. |
| The best single disc | Copies | A liar's disc is the best one. |
| The union of the overlaps with each report left out | A liar | False for copies, and one outline for each report. It is used when the anchor is waived. |
| The two best discs | Both, even at once | A CONFIRMED in Colorado, which has one verifier inside, would say "at most some hundreds of km outside". It is used for `two_anchors`. |
| **One disc and the overlap of the rest** | Each | Chosen. |

A point in all discs but one is in any chosen disc or else in all the others. So that one extra outline covers every
liar, and the disc covers copies. The same set lies inside the border exactly when the default rule confirms, so
CONFIRMED always comes with 0 km outside. Only the chosen options were built; the rest were ruled out by argument.

Figures follow the verdict's own policy. Keeping them strong under a waiver would have put "300 km outside" beside
CONFIRMED. The gates refuse a waiver before they hand out any claim.

With `address_mismatch` and `discs_disagree` the figures are left out. They could be computed, but a reader with a stock
JWT library would take an accomplice's bound for the subject's.

`min_km_inside` is how far every disc could grow with the proof standing. That reuses the containment test, needs no
distance between two shapes, and is low for a thin overlap, which is the safe side.

## Cost

`go test ./internal/geo/judge -run - -bench Judge -benchtime 0.5s`, before (822240d) and after (9e70c08) in turn, on 12
idle cores of a busy AMD EPYC machine. Mean µs a case, in three runs:

| | Before | After |
|---|---|---|
| The world, `fibre` | 18, 18, 14 | 34, 46, 29 |
| The world, `broadband` | 32, 26, 36 | 40, 43, 26 |
| A border of 100,000 points | 48, 51, 45 | 51, 54, 40 |

That is about 0.3 of a core at 18,000 checks a second. The guess was that leaving each report out would be the cost. It
is one walk of the border tree, and two thirds of the time goes on the figures. `judge.Confirms` skips them, for studies
that want only the outcome.

## Formats and names

A record has its challenge's format, so one number picks the encoding and the rule. A challenge issued before an upgrade
is judged by the rule that it was issued under, and its token is the same bytes as before.

A token states each protection that applied, as released tokens did when asked. So a released gate that wants them still
passes new verdicts, and a new gate refuses an old verdict without them, with no test of the version. `"anchor": false`
in an ask is not a waiver: a zero value must never weaken a check.

`expect_address` became a list in Go as well as in JSON, since an empty Go string cannot be told from none. A list lets
verifiers see different addresses, so prefixes wider than /16 or /32 are refused: `0.0.0.0/0` would turn the check off.

## What went wrong

- A rolling restart waited for ever for Denver's verifier to be safe to stop. Under this rule it never is. The test now
  requires that answer, and restarts it all the same.
- The first distances for nearness came from a run that overloaded 12 cores: 406 km on `fibre`, against 179 km at 0.3 of
  the rate. On `broadband` a queue of a millisecond matters far less.
- `no_coverage` first tested only anchors and surrounding, since telling whether anybody could survive a liar seemed to take a search
  for each ask. One search is enough: its answer stands until a verifier of the proof that it found goes down or, if it found none, one comes up.
