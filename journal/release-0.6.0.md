# The last checks of 0.6.0

> This describes work that did not land. 0.6.0 is 217042ec. See [what was kept](refused-work.md).

They ran on a7fda331. After it only tests, documents and one message of `verify` changed. Every tester and reader was a model.

## The full run

On 70bb72d8, `.ci/run` **failed two tests**, which had both passed on 88fe700c. Neither was run again, and neither cause is known.

- Under the race detector, [a TCP answer was dated too early](bugs/tcp-answer-dated-early.md).
- `TestAPurgeTakesAReplacedValueOutOfTheIndexsFiles` found no file with a value that it expected to be there.

## Benchmarks

Each ran three times on 88fe700c, alone on 32 cores and at a light load. The longest pause of the drill `upgrade` was 90, 82 and 96 ms.
`verifiers roll` took 441, 441 and 440 s for 399 verifiers, missed none of about 22,000 checks, and confirmed 99.1% of the provable. It left one verifier that a region needs.

## The outside check, repeated

[The ledger's](outside-check-ledger.md) nine runs held, on three replicas and five. So did [the bucket's](outside-check-data.md) two, and that of cells.

## The testers' 209 scripts

They ran once, side by side on 22 cores, beside that check. Ten files had been [adapted](review-release-checks.md). 196 held.

| Did not hold | Cause |
|---|---|
| Both `capacity-falls`, and one `slow-rush` | [Open](bugs/capacity-falls.md) |
| `gray-follower-and-restart` | **Not explained.** Two sound replicas of three gave no verdict until the third was well. It had held at 217042ec |
| `edit-drops-verdict` | All 16 servers outside were flagged. The script rejects one more flag, which the tester found correct |
| `going-back`, `resubmission-after-new-signing-key` | Documented behaviour |
| `take-archive-does-nothing`, `interrupted-export-loses-its-end` | They can no longer make their triggers |
| `unreadable-segment`, `recovery-key-at-quota`, `moved-over-border-unflagged`, `page-ends-when-agent-stops` | Their set-ups failed, perhaps for the crowded cores. They were not run again |

`five-rush` held there, but had failed four runs of four earlier that day, where 0.5.1 failed one. [It is open](bugs/five-rush.md).

## Without root

In a fresh clone with empty caches, `make demo` passed. `make test` failed three tests, because Linux 7.3 refused a filter on a TCP socket. With `CAP_NET_ADMIN` they pass, and without it they now skip.
The whole of `make test` was not run again without root. A verifier that is refused the filter times some browsers by the clock, which can only lengthen their round trips.

## A million servers

The run on a machine of its own **failed**, so false flags are still not counted and the restart has no new figure. It enrolled them in 7 min 12 s, and told of all ten moves in 5 min 45 s.
After 15 minutes the disk of about 24 GB was full. Nobody had worked out what the run needs. The cores were at least 94% busy by then, and the lead had moved five times in the first three minutes.

## Written, and left out

| Commit | Has | Why it is out |
|---|---|---|
| f890dd56 | A rule for the drills that excuses only a jump of the documented place and size, and a `.ci/upgrade` that checks after each restart with both clients | Each passed by itself, but came too late for the last full run. **Until they are applied, those two checks are looser than 0.5.1's** |
| Not in the history | Fixes for late removals, an expired pack that is reported lost, and a server that is erased again by a wrong date | Its tests pass, but a second reader could not rule out that three of them delete retained verdicts. The fourth was not tested alone |

The runbooks' `disaster` failed once on a busy machine with "the archive has no backup". It probably does not wait for the first one.
