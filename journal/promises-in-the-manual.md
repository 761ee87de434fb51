# Promises in the manual

The manual of 0.6.0 was cut to a limit of words, and lost promises that earlier releases had made. A model listed those, and the places where two documents disagreed.
Another model then checked the entries against the code, its tests and its guides. It ran no fault tests or benchmarks, so "restored" means that the code has the guard.
"Open" means that the product does not keep the earlier or stronger promise.

## Weakened

| Promise | What was done |
|---|---|
| An erasure is purged within an hour | Open. Purges have no deadline, and the hour has not been measured again. |
| A stall voids every earlier challenge's report | Narrowed on purpose, since an exchange after a stall is sound. `admission.md` has the exact rule. |
| A verifier with a dead route is left out | Narrowed on purpose, since provers may still reach it. `health.md` has the exception. |
| A heartbeat every 300 ms, and high-water marks a second old | Open for idle verifiers, as the manual says. Roll calls still guard each verdict. |
| Numbers jump only after a restore or a force | The further jump is the cost of never reusing a number. The API's reference now says so too. |
| Saves never wait for the archive | Erasures, holds and revocations wait, which is the cost of their surviving a recovery. Already stated. |
| `backup` fails if a pack is missing | Restored up to 256 packs. Open beyond that, where it samples. |
| A new coordinator needs one witness, and goes on after a failed sync | The stricter rules are the cost of noticing a rollback. No change. |
| A p99 of 87 ms, and 72,000 checks a second | Not restored: there is no such run of this release. |
| Five verifiers carry the peak | Open. `performance.md` has the worse runs. |
| Every check gets a verdict through a zone's loss at the peak | Not restored: there is no such run of this release. |
| Delay is not overload | Jitter, starved hosts and the lifting of a budget are restored in `admission.md`, without the figure of a second. |
| Reads keep a sixteenth of the leader's link | Restored in `admission.md`, as the throttle computes it. Reads that fail in a flood are a known issue. |
| A repaired clock returns in 20 s | Not examined, since that passage was being rewritten with its code. |
| When clients leave a coordinator, and how often they retry | Restored in `libraries.md`. |
| Agents learn an interval within a minute, and statements end now | Open beyond 50,000 and 10,000 servers, as the manual says. |
| A verifier is timed when it joins | Still true, at the pace that `survey.md` gives. |
| One rehearsal runs every runbook | Open. CI runs them on two sizes of cluster, which `operations.md` now names. |

## No longer stated

| Promise | What was done |
|---|---|
| A coordinator without the ledger refuses keys after 5 s | Restored in `operations-keys.md`, with the console's two exceptions. |
| The last admin key cannot be revoked | Restored there too. |
| What a force needs and keeps | Its guards were back already. What it keeps is restored in `operations-ledger.md`. |
| Old tokens verify after `recover`, a rehearsal is separate, and `status` waits for `take-archive` | Restored in `operations-recovery.md`. |
| The guards of `backup` and `restore` | Restored there too. |
| Reads and backups go on with full disks | Restored for tenants' reads. An admin key's read can hang, which is a known issue. |
| One wrong clock does not affect certificates | Restored in `operations-keys.md`, for new connections of a node that hears a coordinator. |
| One liar cannot get a verifier quarantined | Restored in `survey.md`. |
| The gate's codes, options and renewal of keys | Restored in `northline.md`. There are now eight codes. |
| Which boundary files are refused | Restored in `regions.md`. |
| The faults that fail `status` | Restored in `operations.md`. `ledger.md` has those of clocks. |
| `audit compare`'s defaults, silent verifiers and prepared connections | Restored in `northline.md`. |
| Packets' sizes leak no other tenant's subjects | Restored in `threats.md`. |
| Checks survive bad networks, and no load stops the ledger | NATs and lost large packets are restored in `libraries.md`, and `health.md` has a coordinator's resolver. The promises about load are open. |
| Workers, `apply`, the count of verdicts, and waivers in `verify` | Restored in `limits.md`, `operations.md`, `operations-alerts.md` and `auditor.md`. |
| The upgrade to 0.4.0 | Obsolete. |

## Contradictions

| Subject | What was done |
|---|---|
| Open challenges after a restart | `ledger.md` now says when they outlast it. |
| The archive after `recover` | `ledger-storage.md` now says that `--keep-authority` takes it over. |
| The runbooks' cluster | `operations.md` now says which pages need five replicas and an archive. No page gives that plan. |
| Restarts that need help | Settled already. A restart beside an absent replica can need a force, which is a known issue. |
| Revocations after a restore | A signing key's survives, and `operations-recovery.md` now says so. Open for an authority in use, and sometimes the audit key, which wait for the operator. |
| A paused verifier | `admission.md` has the exact rule. |
| The recovery key | Both places now say that a recovery needs the latest, and to keep an earlier one with old copies. |
| Every issued challenge can finish | The promise stays. Its breach in a rush is a known issue. |
| Whose outage it is | Not examined, since that passage was being rewritten with its code. |
| Erased data in a backup | Open. `erasure.md` now names the copies to delete. |
| Evidence against a server | Open for removed servers beyond a bound, which `cobalt.md` now gives. |
| What passes | The API's reference now tells the outcome from the decision `near`. |
| A failing route | `health.md` has the exception. |
| Enrolment | It is atomic, as the manual says. The changelog's old warning is outdated. |
| Leaving `outside` | [Fixed](bugs/outside-lapses.md): only a confirmation ends the state. |
| The order of an upgrade | Any order works. `cells.md` now says why verifiers go first. |
| Old gates | `operations-upgrade.md` now says what they do with exclusion zones. |
| Requests before an upgrade is finished | Open: an extract gets `not_found` and not `conflict`, as `operations-upgrade.md` now says. |
| The first number | "From 1" stays, with the jumps. A restart during the founding breaks it, which is a known issue. |
| Statements under wrong clocks | Open. The outside check allows lower counts, and the manual does not. Neither was changed. |
| One verdict for each challenge | The promise stays. Copied majorities break it, which is a known issue. |
| How many coordinators | Two in each zone is the least, and four carry the peak. The chart's page says that its requests are below that sizing. |
| The stream | `stream.md` now names the Go and Node clients, since Java's does not use it. |
| What is indexed | `console.md` now includes contexts. |
