# The outside check, for 0.4.0

The [outside check](promises.md) knew nothing of the stream, decisions, feeders, twins or the way back. Its new rules were written from the user docs.

| Need | Chosen | Not chosen |
|---|---|---|
| The stream | Each single ask or submission goes on a stream or as a request by the toss of a coin, in every scenario | A scenario of its own would miss the other scenarios' faults |
| When a revocation was saved | The first verdict in a log that discards a report as `revoked` | The head after the command. Reads were held back for 5 s on a busy machine, so that run tested nothing. |
| Long and lossy links | The relay delays packets, and holds a connection for 200 ms for a loss | It hides TCP's windows, so the run on separate machines has real ones |

On 0.3.0, `revoke` finds 26 verdicts that rest on a revoked verifier, and `twin` finds 744 answers that differ from the log. The first `twin` found none there, since its copy never took part.

## What it found

**A rush after a stall stopped all verdicts for over 20 s**, in `rush`, on links of 1 MB/s. Without compression such a link saves about 800 verdicts a second at best, where 0.3.0 saved 1,100.

| Cause | Change |
|---|---|
| Behind a backlog of 5 s each request was given up as it was sent. That opened the window, and the link filled with saves that nobody awaited. | A request is awaited for at least 2 s, and a save whose life is over is not sent |
| The budget was lifted as soon as the stall's backlog had gone | After a stall it stays until it refuses nothing |
| Readings came half a second apart, so the wait was long before it had been seen to grow, and was taken for a longer route. 11,000 checks were admitted in 3 s. | A load of three times what is served is refused at its first long wait. At 1.25 times, `TestAPauseIsAbsorbed` fails. |

Those changes cut the admitted checks to under 4,000, and **did not make the drill pass**. A coordinator that starts in the rush has no budget, repeats at
other coordinators cost the link again, and the lead moves. On links of 3 MB/s the drill passed both before and after them. The drill keeps 1 MB/s.

## What the check had wrong

- It had begun to import the product's checksum, to find the end of a log among zeros. It has its own again. The other two changes to it, for a slot's signed deadline and the upgrade's order, follow the docs and excuse nothing.
- `survivor` took what an earlier restore had set aside for new, and so expected `restore` to need `--accept-loss`.
- After going back, 0.3.0 was asked to verify an extract that 0.4.0 had written.
- `future` once had a coordinator confirm nobody for 10 s, at a load of about 300 on 32 cores, while all three discarded most reports. It passed at a load of about 100.

## Excuses

| | |
|---|---|
| Added | While 0.3.0 runs, an ask with `near_km` may get `bad_request` |
| Added | After going back, a token of 0.4.0 may get `bad_token`, in a submission or an ask for a second look |
| Removed | A revoked verifier could count for 5 s |
| Removed | The previous release could refuse second looks, and was not held to one verdict in a slot |

## The simulation's excuses

a0b9aa6 and f54f80c loosened two checks, and 3609e1b narrowed both before 0.3.0.

- **A shut-out replica** is excused only if it applied an entry of an earlier history that the ledger lacks. Such a replica must be shut out, so the older check was wrong, and nothing is lost.
- **A replaced ledger** was still excused from second verdicts once any one of its disks had gone back, which a ledger of three must survive. It is now excused only when half of its voters' disks have,
  or while a replica replays its log at a start. That is looser than before a0b9aa6 only for those two cases, and the docs promise nothing in the first. 1,000 seeds of each layout pass.

## Since then

`rush` passes, three times of three, with [a bound on open work](performance-0.4.0.md#a-rush-on-a-thin-link). The check has not run on separate machines for this release.
A second reading found one excuse too wide: in a second look, `bad_token` is excused for 33 s after any period of 0.3.0 begins, whichever release issued the token. It has not been narrowed.
