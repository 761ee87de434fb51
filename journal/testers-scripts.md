# The earlier testers' scripts

Each ran once, with no control, three or four at a time on two to four cores. `cobalt`, `servers` and three of `networks` ran at 0a421a38, and the rest at 836cbfb5. Other folders were not run.

| Folder | Held | The rest |
|---|---|---|
| `access`, `history`, `hosts`, `networks`, `public`, `reports`, `sportsbook`, `upgrade`, `verdict` | 59 of 59 | |
| `answers` | 12 of 13 | `restore-after-expiry` ages verdicts by a leap of the clocks, which no longer expires any |
| `claims` | 8 of 9 | The case for arm64 ran out of time |
| `clients` | 11 of 12 | `interrupted-export-loses-its-end` waits for the file to change, which it no longer does before it is signed |
| `cobalt` | 15 of 17 | `edit-drops-verdict` broke: 16 servers abroad were flagged, and the log and the statement had 15. `long-list-repeated` got retry-later in its set-up |
| `faults` | 6 of 11 | Five need other builds, which they were not given |
| `migrate` | 2 of 3 | 0.5.1 did not enrol 48,000 servers in time |
| `oncall` | 9 of 10 | `page-ends-when-agent-stops` got `not_at_site` where its set-up needs `outside`. Not traced |
| `servers` | 5 of 8 run | Three with large fleets failed their set-up while a drill shared their cores |

## What was adapted

- Verifiers within 25 km are now [one metro](bugs/one-metro-three-names.md), unless they are on loopback. So `cobalt/two-towns.sh`, `servers/rig.py` and the three cases of `networks` that name their verifiers have a ring six times as wide, and an `error_km` of 40.
- `clients/gate.py` calls `Gate.locate`.
- `answers/force-without-coordinator` starts the coordinator once the force has been refused for it, and forces again.
- `migrate/clock-step-before-finish-blinds-fleet` must no longer wait for `status` to pass before the finish.
