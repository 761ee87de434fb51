# Leads

A reading of 0.4.0's history and journal listed tests that had been made to wait longer or to repeat, and faults that were admitted and left. This is what came of each.
A reviewer (a model) who wrote none of those tests judged them against 0.5.0. The leads from "Backups, erasure and the archive" on are testers', and were tried by whoever fixed that part.

**Run** means on the real programs, as separate processes on one shared machine, once unless a number is given. **Read** means that only the code, the manual or the journal was read.

| Lead | What came of it |
|---|---|
| **Tests that were loosened** | |
| The test of reads on a full link waits up to 15 batches (75edd3c, 2677648), so reads may get nothing for ten seconds | Run three times. All 150 small reads were answered, within 2.9 s. But when the link fell suddenly the lead moved: [fixed](bugs/reads-move-the-lead.md). The test's own failures on starved cores have [their file](bugs/full-link-on-starved-cores.md). |
| Reads timed out for 30 s with full disks, and the fix was a guess (09e86f2) | Run with both followers full, and with all three. All reads and a backup succeeded. With all full, 56 of 60 resubmissions of saved verdicts to another coordinator got retry-later, which the promises allow. |
| The client's guard against floods went with its five tests (e28b0b2) | Run: an `Unbatched` client asked 15,000 times a second of a coordinator with one core. It kept to 256 connections, and three quarters of its own asks failed, with a limit of 5 s. Another tenant had no refusal, and nine in ten of its verdicts took under 110 ms. `Unbatched` says that a flood queues. |
| A backup is not held back for the leader's link | Run on links of 2 MB/s, also with one follower dead. It reads from a follower. No ask was refused, and nine in ten verdicts took under 90 ms. A ledger of one replica, and a snapshot, were not tried. |
| Tests repeat until a check is confirmed (363d3f9, 8d4b6d4, b42a700, 0251f1d, 7ea3776), and may hide that a short stall voids checks for long | Run with eight pauses of 0.1 to 2 s, of verifiers, a coordinator or all nodes, under 100 checks a second. Checks were lost for about as long as each pause, and the next whole second was normal. No fault. |
| The verifier's test of handshakes uses a recorded hello (c9dd533), and may hide that a crowd counts as a stall | Run: 3,000 real handshakes a second at a verifier with one core. It refused an eighth, counted no stall, and all 449 checks beside them were confirmed. With RSA keys of 4,096 bits and bursts of 20, one run of three counted a few stalls, on crowded cores. The manual says to use ECDSA. |
| The outside check excuses early expiry whenever most replicas die | Run. An open challenge outlived the death of the leader, and of both followers. It expired when the leader and a follower were killed together. 0.5.0 does that on purpose, [against rollbacks](durable-witnesses.md), and the manual says so. The excuse now needs most replicas to be starting at once. |
| A test's load was given 30 s (4236687), since a save is given up after 5 s | Run. A fault: [the counter of verdicts misses late saves](bugs/uncounted-verdicts.md). Fixed. No verdict was lost. |
| The placement test starts its replica far away (3bd9ec6) | Run twice. A leader whose routes grew by 40 ms handed over after 18 and 20 s, and nothing was refused. It waits because load lengthens a round trip too. The manual said "within seconds", and was corrected. |
| A test lets `replica status` fail after `take-archive` (1f772f3) | [Fixed](bugs/take-archive-does-nothing.md). Run after a restore and after a start from copied disks: the status passed at once. The test still tolerates it. |
| The load balancer's test polls slowly (ae9ce52) | Run with polls every 0.1 and 0.3 s. No request failed before the third failed poll. No fault. |
| Handshakes can take half of a coordinator's cores, proofs half of a replica's, and reading a stream is charged to nobody | Read. Still so. The two ways in which one address locked out the rest are fixed: [handshakes](bugs/handshake-lockout.md) and [streams](bugs/pool-lockout.md). |
| A coordinator that served rolled-back disks refuses the right ones until it is restarted | Read. [Witnesses on disk](durable-witnesses.md) replaced that mechanism, and the ledger [returns with its folders](bugs/folders-brought-back.md). A rollback that had no witness and is later undone was not tried. |
| The share of prepared verifiers went from 90% to 86% (0408db5); 0.3.0's answers to `near_km` (76a3489); either of two witnesses passes (e4f0340) | Read, in the list only. The tests had asked for more than is true. |
| The store is closed before its memory is measured (6f2358c) | Read. Only Pebble's part is freed. What the store itself holds is still measured. |
| The outside check passes a needless `--accept-loss` (da39939) | Read. Still so, but only for a backup that no leader confirmed. |
| The drill `upgrade` lost its small window (c39209a) | Read. The new release still gets a small one, but its comment gives a reason that dates from 0.2.0. |
| Four lines of the show are figures and no checks (42f5d72); the flood grows until it is refused (fdfcdf6) | Read, in the list only. Nothing there bounds how soon `status` answers or a flood is refused. The outside check's page admits the second. |
| Fewer tests run at once, some fail on a busy machine, and `make test` leaves out `api` | Read. `.ci/run` runs `api`. The pauses above show why a starved machine confirms nobody. |
| Skipped tests | Read. All are for the environment, but one that marks [a known issue](bugs/dead-and-restarted.md). `.ci/race` fails on a failed test, and names what it leaves out. |
| `.ci/run` silently leaves out the upgrade if the history is missing | Read. It now fails. |
| `.ci/upgrade` ignores the exit code of `replica force` | Read. It checks the message, which is what that step is for. |
| What the outside check does not cover | Read. [Its page](../docs/lab/promises.md#limits) lists it. Other excuses there, for wrong clocks and for tokens after going back, stand. |
| The simulation excuses second verdicts on a replaced ledger (48be54a) | Read. It now does so only after a rollback, on a replaced ledger that has lost half of its voters' disks. |
| **Lost data and second verdicts** | |
| A replica that runs twice gives a challenge two verdicts | [Fixed](bugs/twin-replica.md). Run, and held. Copies of a machine's memory, or of most replicas, remain a documented limit. |
| A rollback of most disks goes unnoticed | Fixed, [after a restart of all](bugs/rollback-all-restart.md) and [under a second](bugs/rollback-under-a-second.md). Both were run, and held. One that leaves no witness is a known issue. |
| A wiped replica that is half caught up is not counted as lost; zeros over the last write pass for a torn write | [Fixed](bugs/lost-majority-unseen.md). Read. Only the simulation has shown either. |
| A snapshot of a sole voter's machine leads alone | Run twice, with that machine in reach of all, and cut off with one coordinator. No returned verdict was missing or denied, since a coordinator's mark shows the loss. |
| A force or a restore sets aside returned verdicts | Fixed, [for a force](bugs/set-aside-by-force.md) and [for a restore](bugs/set-aside-by-restore.md). Both were run, and held. It still happens if the coordinator's disk is lost too. |
| A restore cannot tell that a replica's list is an old copy | Run. With one current list of three, the erasure held. With all three old, 15 erased verdicts came back and `restore` exited with 0. Nothing that it is given then knows of the erasure. The manual says to repeat any change that is on no list. |
| Wrong clocks make retention delete early | [Fixed](bugs/clocks-behind-expire.md). Run with two replicas of three behind, and held. |
| One verdict that is dated ahead stops all later expiry | Run. [Fixed](bugs/future-date-stops-expiry.md), but for [a date that is only a little ahead](bugs/near-date-delays-expiry.md). |
| A cluster that is started from copied disks erases in the real archive | [Fixed](bugs/clone-erases-in-archive.md). Run, and held. Images of a ledger that has not run since [were fixed later](bugs/clone-of-stopped-ledger.md). |
| An erased watched server comes back after a restore, and erased data stays in files that were moved aside | Fixed: [the server](bugs/erased-server-returns.md) and [the files](bugs/aside-outlives-erasure.md). Read. |
| Erased or expired verdicts stay in the bucket | Fixed for [packs that no replica names](bugs/window-orphans.md) and [late uploads](bugs/late-put.md). Read. A hold's label and the hash of an erased name are still kept. |
| Whoever can write to the bucket can make a verdict look redacted | Read. Still so, and such a key can delete it too. The threat model now says so. |
| **Wrong answers** | |
| A slot gets a second challenge | [Fixed](bugs/slot-second-challenge.md), and the outside check is strict again. Run, and held. |
| A verifier that was set aside, or is frozen, counts towards CONFIRMED | Fixed, [for the first](bugs/retired-counts.md) and [the second](bugs/frozen-after-report.md). Both were run, and held. That the survey's finding stops a save on its way was only read. |
| Round trips over UDP can be shortened by eBPF, `tc`, IPsec or segment routing | [Half fixed](bugs/hidden-packet-paths.md), and the rest is a known issue. Read. |
| A bad clock on a verifier shortens round trips | Fixed, [for noise](bugs/noise-clears-slow-clock.md) and [a coarse clock](bugs/coarse-clock.md). Read. A slow clock still counts until it is noticed, as the threat model says. |
| A challenge outlives its 30 s if all replicas' machines are suspended | Read. Still a documented limit. Machines could not be suspended here. |
| After wrong clocks a statement fails `verify`, or stands still | Run with all clocks a day ahead for about 20 s. `verify` passed three times. The statement's period ended a day after its signing, with that day `unprovable`. [Fixed](bugs/statement-ends-in-future.md). |
| A coordinator whose own network is at fault records outages | Run. A fault, which also kept a stopped server from being flagged. [Fixed](bugs/own-network-outage.md), and run again. |
| Flags were wrong after all coordinators were down | Run with 458 servers and 400 verifiers on four shared cores. Before the outage every flag was right, and it was not seen to add or clear one. But the cluster [did not recover](bugs/fleet-returns-at-once.md), so the lead is not settled. Runs that began with the outage flagged four of five misplaced servers, on 0.4.0 too, and the fifth had no flag before it either. |
| A host hides moved data behind an overload or an outage | [Fixed](bugs/overload-excuses-slots.md) for overload, but for a known issue. Read. Missing reports of verifiers whose WebSockets fail still count against no server, even over UDP. That can delay a flag, and confirms nobody. |
| Proofs of data flag a swamped disk, and miss a host that was never confirmed; a host drops the start of a period by its labels | Read, in the list only. They are limits that the manual or the statement's heading states. |
| The decision `near` accepts most cheaters at 2,500 km | Read, in the list only. That is [by design](signed-decision.md). |
| `status` can pass while checks fail | Read. Still so for a small town, and for up to 70 s after a new forwarder or a bad certificate. It also passed in the run in which one coordinator's UDP was blocked, where checks did not fail. |
| A coordinator that alone loses verifiers serves asks as if the loss were real, for a round trip | Read. Still so. It costs an INCONCLUSIVE. |
| The judge's exact results were never run on arm64 | Read. CI runs them under QEMU. |
| **Security** | |
| A late list does not end a renewed certificate, and a used join token works again | Fixed: [the certificate](bugs/known-renewed-certificate.md) and [the token](bugs/server-token-used-again.md). Both were run, and held. An authority that a late list revokes is still trusted until it is rotated, and `status` says so. |
| A revoked API key can ask for 5 s | Read. Still a documented limit. |
| The keyring's ciphertext and the records of changes are not signed | Read. Still so. Only a replica or a coordinator can write them, and the threat model gives a thief of either the power of an admin key. |
| Two routes of the console take a revoked key while the ledger is down; verdicts have no `aud`; a cloned prover can leak its key; TLS tickets last a week; a library of signatures is unmaintained | Read, in the list and the journal. No fix is on record for any. |
| **Outages** | |
| A rush on thin links with five replicas; a fall in the ledger's capacity; admission's tests pass only with their own seed | Each was shown on a cluster or in its simulation by others: [the rush](bugs/five-rush.md), [the fall](bugs/capacity-falls.md), [the seeds](bugs/admission-other-seeds.md). Read. |
| The lead moved 5.5 s after a rush, and five other things were seen once | Not tried. They remain unexplained. |
| A route that grows by 200 ms gives waits of 6 to 8 s | An independent tester (a model) ran it on 0.4.0, and it did not show. Not run again. |
| After four leaders in 30 s the lead is slow to move; one stuck route in the worker is not found; a greedy tenant raises the others' p99; honest bettors go unconfirmed in overload | Not tried. No fix is on record. None loses data or gives a wrong answer. |
| Restarts and revocations cost open challenges and saves | Run for restarts, as above. It now takes only most replicas, which is a cost of the fix for rollbacks. |
| One failing route takes a verifier out for all provers | Run, by accident: with untrusted WebSocket certificates on two verifiers of five, checks over UDP were `verifiers_down`. That is [the documented rule](../docs/health.md). |
| The hot five at 18,000 a second with browsers; the last code on separate machines; Safari; a failed sync on a real disk | Still never run. |
| **Backups, erasure and the archive** | |
| `restore` ignores `*.aside` lists | Fixed |
| A clone erases in the real archive | Fixed for copies of files; impossible for images |
| `take-archive` with a higher `Rev`; an expiry cut short; a node added since `--erasures-only` | By reading, already fixed |
| 404, 501 and ignored `Range` from a gateway | By reading, already fixed |
| `clean` after an old pack is put back; `snapshot.go:32`; `kept` and set-aside verdicts | Each was shown in a test, and fixed: [the pack](bugs/old-pack-put-back-unpurged.md), [the snapshot](bugs/backup-refuses-survivor.md) and [`kept`](bugs/kept-leaves-out-set-aside.md). |
| A late list's period and hold; `restore` does not lock the backup | Each was shown on a cluster, and fixed: [the period](bugs/late-list-overrides-retention.md), [the hold](bugs/returning-replica-list-ignored.md) and [the lock](bugs/restore-beside-backup.md). |
| `status` stays unhealthy for 40 s after a purge that follows a change of `--window` | Seen once in six runs on a crowded machine, and in none of eight more. Not explained. |
| **Keys and nodes** | |
| The lists grow with the square of the rotations | [Fixed](bugs/lists-grow-with-rotations.md). |
| Another token after a new signing key; the recovery key's place in the runbook; no receipt or guard in `api-keys recover`; a replacement changes a coordinator's address; no test of impact in `replica replace` | Fixed already, by reading. |
| A repeated upload answers with the region as it is now | Has a journal file as fixed. Not tried again. |
| A folder that cannot be written keeps old revocations | Certificates were fixed already. The authority is fixed now. |
| A coordinator that is off while its replicas are replaced | Fixed. |
| A late list does not end a renewed certificate; a used token works again | `known-renewed-certificate` and `known-used-token` hold. |
| A revoked API key can ask for 5 s; the keyring is not signed; `status` can be green for 70 s | Documented limits. Not tried. |
| **The ledger** | |
| A whole machine from when it was the only voter | Holds on a cluster in four layouts. See [durable witnesses](durable-witnesses.md). |
| A look-up does not sync its mark | Shown in a test, and fixed. |
| A hung credentials disk | Shown in a test, and fixed. A full disk still stops a coordinator's first start, with an error that names the file. |
| The 1 s hold after a replica's start is a timing guard | No sound form exists on the replica without waiting for dead coordinators. A coordinator now asks the others after any loss of most replicas, however quick. Backups rest on the hold alone. |
| A torn write alone gives a wrong repair; emptied beside rolled back | Already fixed, with tests. Not run again on a cluster. |
| A leader's first command is proposed once; `holds` and `entries` ending the engine; jitter; an unfit leader | Outages only. Not tried. |
| **Watched servers** | |
| An incident may cite a verdict from before the period | By reading: intended, and statements.md says so. |
| After removal and enrolment an `outside` incident cites nothing | By reading: fixed already (`account.add` takes the first citation that there is). |
| `fleet report` counts a REJECTED follow-up | Fixed. |
| A long overload flags a region's few agents | Fixed already: `TestAnAgentThatIsRefusedAtEachTryIsNeverFlagged`. |
| A coordinator that has not decoded a region ends another's outage | By reading only: the other reopens it from the last entry at its next turn, which leaves at most a beat uncovered. Not run. |
| An interval of 24 h and back excuses slots | Fixed already: `TestALongIntervalThatIsUndoneExcusesNoSlots`. |
| A move and back wipes the usual round trip | Fixed already: `TestAMoveThatIsUndoneKeepsTheUsualRoundTrip`. |
| An edit between the head and the snapshot | By reading: fixed already (status is of the fold's servers). |
| A restore that applies a server's erasure counts its redacted verdicts as none | Shown in a test, and [fixed](bugs/erased-checks-as-silence.md). |
| Renewing a commitment five times a slot keeps an honest score from falling | True by reading, and [the manual](../docs/data.md) has it as a limit. It clears no flag, and ends with the renewals. |
| Overloading excuses slots | Fixed, but for the case under Known issues. |
| A missing report from a verifier whose WebSocket fails is marked down for a UDP agent | Not tried. |
| `verify` fails after wrong clocks; a coordinator with a bad network records outages; no witnesses without a confirmation | Not tried. The docs state the first and last. |
| An agent that was refused before its server's first enrolment pauses up to 30 s | At an interval under 15 s the server can be `never_checked` for some seconds. Not run, not changed. |
| **Clients and verdicts** | |
| `--challenge " "` exports everybody's | Fixed already, and tested. |
| `verify --kept` fails on a redacted verdict | By reading: fixed already. |
| A killed CSV export looks whole | By reading: fixed already (it is renamed once whole). |
| NUL and escapes go raw into a CSV | By reading: true, and the cell is the subject's own. Not changed. |
| Node's upgrade takes a dead idle socket | Reproduced in a test, and fixed. |
| Node's `MaxListenersExceededWarning`; a lost CONNECT with one URL; `audit --follow` on a slow link | Not tried. None gives a wrong answer. |
| The Python example's fetch of keys | It checks one verdict and exits. Not changed. |
| A starting coordinator drops a finding; peers' findings only at a start | By reading: fixed already (`hearsay`, `catchUp` in roster/learn.go). |
| A killed verifier's report counts for 0.32 s | Not run. The roll call is meant for it. |
| A verifier at the centre has no `faces` | `no_coverage` reproduced (1 of 1,675 picks) and fixed. From 1 to 10 m off the centre, the picker still ignores a bearing that the judge takes; not changed. |
| KML `NetworkLink`, repeated ExtendedData | By reading: fixed already. |
| `near` on two reports whatever `min_verifiers` is | True, and by the rule. docs/judge.md now says so. Changing it would need a new rule version. |
| **The console** | |
| A browser may keep the console's whole page for Back | It is emptied when left. Tested with events sent by hand, since browsers under test keep no pages. |
| A removed coordinator's checks vanish from the figures too | The page names it. Unit test only. |
| In Firefox, `abort(null)` fails the next call | Reproduced and fixed. |
| **Left by the testers and reviewers of 0.5.1, all by reading** | |
| `replica force` does not refuse a ledger that has a leader | Shown on a cluster, and [fixed](bugs/force-beside-a-leader.md). The guard is in the command, so it misses a leader that is elected just after it looks. |
| `Log.SetAside` leaves sound frames after a gap in the live log; stray packs are purged by a cut-down expiry's `UpTo` | Each was shown in a test, and fixed: [the frames](bugs/frames-after-gap-trimmed.md) and [the packs](bugs/cut-expiry-misses-strays.md). |
| A verifier with no marks counts as a witness; a running coordinator that lacks a new authority counts one whose marks it cannot check | Each was shown on a cluster, and fixed. |
| `recover` keeps a staged signing key | Shown on a cluster, and [fixed](bugs/recover-keeps-staged-key.md). |
| A late list may replace a recovery or audit key that was set again | Run in a test. A new key stays. A key that the lost change had revoked, and that was set again, gives way, since revocations always apply. |
| A late rotation is dropped with no word if the readers have changed; a coordinator with a slow credentials disk stays ready | Not tried. |
| `nodes rotate` and `apply`'s edits have no guard at the service | Shown on a cluster, and fixed for rotations and moves. Only the command weighs an edit of a metro or an address. |
| An interrupted `apply --remove` leaves verifiers drained | Run with SIGKILL. Checks go on, the guards count the drain, and another run finishes. Not changed. |
| A malformed row above a sheet's header; one failed poll after a shorter interval; a REJECTED in a statement's last millisecond; `--to 0001-01-01`; a challenge named twice | Each was shown, and fixed. |
| A CSV that runs across a restore; a stalled coordinator that returns a buffered reply after a force | Not tried. |
| A replica panics in Pebble when its disk reaches 0 bytes just after a start; no search answered for 5 s with two disks full | Each was seen once. |
| After a slow connect, the Go client's plain requests keep that much more patience until its next connection | By reading. It is [mended for streams](bugs/slow-connect-sticks.md), and costs only time. |
| A coordinator that starts cut off, hears one beat and loses that verifier again records no second gap; a dry run passes an edit of the address of a verifier that is down | By reading. Not tried. |
| An export was still running after 60 s of repeated forces; a refilled replica took 60 s to catch up | Each was seen in the record checker on a crowded machine. Not explained. |
