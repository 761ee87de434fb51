# Journal

Each file is one decision: the problem, the options with their numbers, the choice and the wrong guesses. It describes the code of its
day, in the words of its day. [The docs](../README.md#documentation) describe the product as it is.

[bugs/](bugs) has one file for each bug that is open, or was fixed in 0.5.0, 0.5.1, or from 0.7.0 on, and for some of 0.6.0. The testers who found them were models.
[One table](known-bugs-0.6.0.md) says what became of each bug that 0.6.0 admitted, and [the last check](last-check-0.7.0.md) what was found before 0.7.0.

## Geometry and the rule

- [The judge's geometry](judge.md)
- [Checking the judge against an oracle](oracle.md)
- [The default rule, and figures that hold with it](default-rule.md)
- [Boundary files and their repair](boundary-files.md)
- [Whom to blame for an impossible round trip](survey.md)

## Choosing and placing verifiers

- [Picking: how many verifiers, and how to find them quickly](picking.md)
- [Planning a fleet](planning.md)
- [How many probes](probes.md)
- [Spares, and the cost of a second look](spares.md)

## Measuring

- [The verifier: stamps, signatures and the cost of waking](verifier.md)
- [Fixed workers, and what a saturated core serves](workers.md)
- [How long a verifier may make a check wait](turns.md)
- [Five verifiers under the whole peak](hot-verifiers.md)
- [Five verifiers with one core each](small-verifiers.md)
- [What a browser costs](browser.md)
- [More bettors confirmed by real provers, and sooner](real-provers.md)
- [Why preparing cost more than it saved](prepared.md)
- [Nonces that are drawn ahead](nonces.md)
- [Proving where data is](data.md)
- [Slots and slow answers in proofs of data](data-slots.md)
- [A report that a pause held up](pauses.md)
- [Finding a slow clock](slow-clocks.md)
- [Wrong dates are refused both ways](wrong-dates.md)
- [The library for signatures](signature-library.md)

## Coordinators and clients

- [A coordinator that is short of CPU](coordinator.md)
- [A coordinator serves checks in turns](coordinator-turns.md)
- [Refusing the right requests](admission.md)
- [Admission refuses only what would miss its second](slack.md)
- [One limiter for cores, the ledger and verifiers](overload.md)
- [Sharing requests and signature checks](batching.md)
- [One stream from a client to a coordinator](stream.md)
- [One loop for each core](loops.md)
- [The wait that light does not explain](wait.md)
- [The cost of heartbeats](heartbeats.md)
- [Whether provers can use a verifier](reach.md)
- [Keeping one tenant from hurting the others](tenant-limits.md)
- [A second process for everything but checks](isolation.md)
- [How a client chooses a coordinator](clients.md)
- [The API's description, and what reading one check found](api.md)

## The ledger

- [The log is the store](ledger-storage.md)
- [Packs, snapshots and an archive](archive.md)
- [Packing, purges and reads beside the saves](packing.md)
- [Tying a bucket to one ledger](claim.md)
- [Erasure and retention](erasure.md)
- [Letting a replica forget](ledger-recovery.md)
- [Telling two histories apart](histories.md)
- [Entries that are not known to be committed](unconfirmed.md)
- [Noticing a rollback](rollback.md)
- [A challenge's age when the ledger's time has missed an outage](freshness.md)
- [Where the ledger's lead goes](placement.md)
- [The ledger at 100,000 checks a second](ledger-at-100000.md)
- [Streams: catching up outside the turn that commits](streams.md)
- [The chain, and why two branches replaced it](chain.md)
- [Lanes: a hop that carries more than one connection can](lanes.md)
- [Why a duplicate stays out of the log, and what a save costs a replica](repeats.md)
- [Why half-idle followers fell behind, and the brake that was not kept](lagging-followers.md)
- [While no follower is to spare](no-spare.md)
- [Shorter entries between replicas](squeeze.md)
- [A slow replica costs no more than a dead one](slow-leaders.md)
- [One entry in 4 ms](entry-pace.md)
- [A committed entry is final](committed-is-final.md)

## Keys, evidence and operating

- [Keys and credentials](keys.md)
- [Recovering a cluster from a backup](recovery-key.md)
- [What an export holds](export.md)
- [Where the Merkle tree lives](checkpoints.md)
- [Recording changes for auditors](changes.md)
- [Watching a fleet](fleet.md)
- [Finding a moved server](moved-servers.md)
- [A statement that reads no verdicts](statements.md)
- [Pictures, coverage and the console](pictures.md)
- [Green, and about to fail](false-health.md)
- [Searching in the console, and keeping the reader's place](console.md)

## The lab and its checks

- [The lab's cluster, faults and checker](lab.md)
- [The lab's link](link.md)
- [Checking the promises from outside](promises.md)
- [Checking recoveries from outside](promises-recovery.md)
- [What the code assumes of others](assumptions.md)

## Runs

- [The baseline, and release 0.1.0 beside it](baseline.md)
- [The kick-off, before and after the work on overload and core layouts](kickoff.md)
- [Runs on separate machines](machines.md)
- [The peak on separate machines, with a true confirmed share](stations.md)
- [Three zones](zones.md)
- [Release 0.2.0 against earlier ones](performance-0.2.0.md)
- [The figures of release 0.1.1](performance-0.1.1.md)

## Release 0.4.0

- [Tests on a busy machine](busy-tests.md)
- [Cheaper packing, which gives way to saves](cheaper-packing.md)
- [A record of 700 bytes, and reports that fit one token](compact-record.md)
- [A revocation stops the saves that are on their way](held-up-saves.md)
- [The index has no key for each verdict](index-by-entry.md)
- [What a recovery must not undo, and the way back](lasting-changes.md)
- [A coordinator that alone cannot serve](lone-faults.md)
- [One loop for each core](loops.md)
- [Delay is not load](overload-delay.md)
- [The size of a check's path](path-size.md)
- [When to begin refusing](onset.md)
- [Replication on a full link](full-links.md)
- [Release 0.4.0 on separate machines](performance-0.4.0.md)
- [Release 0.4.0 on one machine](one-machine-0.4.0.md)
- [The outside check, for 0.4.0](promises-0.4.0.md)
- [Replication: feeding, long routes and twins](replication.md)
- [Browsers that return](returning.md)
- [Which route the Go prover takes](routes.md)
- [A signed decision, and a trial that refuses nobody](signed-decision.md)
- [A doubt outweighs CONFIRMED, and a device is tested against each disc](doubted-confirmations.md)
- [Stamps that belong to an earlier packet](stamps.md)
- [A verifier needs proof that its host joins no packets](clean-hosts.md)
- [One stream from a client to a coordinator](stream.md)
- [The log is written over zeros](zeros.md)

## Release 0.5.0

- [Comparing what replicas have applied](forks.md)
- [Durable witnesses of the ledger](durable-witnesses.md)
- [A roll call for each submission](roll-call.md)
- [A verdict counts only under its own terms](watched-terms.md)
- [How the Go prover chooses a route](prover-routes.md)
- [Where the documents contradicted each other](contradictions.md)
- [Leads, and what came of them](leads.md)
- [What the fixes cost](performance-0.5.0.md)

## Release 0.5.1

- [What the fixes cost](performance-0.5.1.md)

## Release 0.6.0

- [A cluster version](cluster-version.md)
- [One earlier version to support](version-floor.md)
- [A time that never steps](steady-time.md)
- [One server's state as a pure fold](server-fold.md)
- [The service's own faults](own-faults.md)
- [A statement signs measurements, and never blame](measured-statements.md)
- [One way to outlast a restore](one-way-to-outlast.md)
- [Numbers that jump after a cold start](jumping-numbers.md)
- [Input that a reader does not use](unread-input.md)
- [A boundary file's members are listed, and not guessed at](known-members.md)
- [Spellings of a name](spellings.md)
- [When to believe a bucket](believing-a-bucket.md)
- [Running in pods](pods.md)
- [Rule 3, and four other false facts](third-rule.md)
- [Every link at its distance](lab-distance.md)
- [The time that CI takes](ci-time.md)
- [Tests in fake time](fake-time.md)
- [Rare failures of tests](rare-failures.md)
- [Signing the archive's list](signed-archive-list.md)
- [A restart beside a dead replica](restart-beside-a-dead-replica.md)
- [Suspending a silent voter](suspended-voters.md)
- [Resuming beside a lost zone](resuming.md)
- [A roll call that waits only for light](roll-call-datagrams.md)
- [Syncing the note beside the log](syncs-together.md)
- [Stalled routes, slow disks and a lost data centre](slow-parts.md)
- [Hedging](hedging.md)
- [Verifiers that are up but unwell](outliers.md)
- [A whole cluster starting at once](handshake-storm.md)
- [Credits from the leader](credits.md)
- [Why the lab's proxies were late](lab-on-time.md)
- [Purging beside archiving](purging-beside-archiving.md)
- [An index of subjects and contexts](search-index.md)
- [A redaction shows whose verdict it was](provable-redactions.md)
- [Packs in slices](sliced-packs.md)
- [Exclusion zones](exclusion-zones.md)
- [Re-checks and impossible travel](rechecks-and-travel.md)
- [A session's store compares and swaps](session-store.md)
- [A regulator's feed](feed.md)
- [P-256 and slow keys](slow-keys.md)
- [One prover for apps, C and Java](one-prover.md)
- [Reading a day quickly](bulk-reads.md)
- [Cells that share verifiers](cells.md)
- [An extract that shows it is complete](complete-extracts.md)
- [What a large fleet costs](fleet-cost.md)
- [An hour in the lab, and what the lab costs](lab-streaming.md)
- [Did loosening admission's tests hide a fault?](loosened-admission-tests.md)
- [A million servers in one tenant](million-servers.md)
- [Clients keep to the nearest zone, and spill over by its backlog](nearest-zone.md)
- [Alerts, usage and the operator's reading](on-call.md)
- [A snapshot that does not grow as tenants times packs](pack-groups.md)
- [The peak on separate machines](peak-on-machines.md)
- [A second reading of cells and the on-call tools](review-cells-and-on-call.md)
- [A review of resting verifiers, credits and the streaming checker](review-rest-and-credits.md)
- [A review of restarts, slices, and late changes to checks](review-restarts-and-checks.md)
- [The last outside check of the ledger, roll calls and mixed releases](outside-check-ledger.md)
- [A second reading of large fleets and the feed of changes](review-million-servers.md)
- [Restarting 400 verifiers](rolling-verifiers.md)
- [A feed of servers' changes](server-changes.md)
- [What a check costs, by each way in](ways-in.md)
- [Backing up all the time](continuous-backup.md)
- [A manual in the field's words](plain-manual.md)
- [A check's path, from the manual alone](path-from-the-manual.md)
- [A page for three in the morning](recovery-page.md)
- [Second reading: continuous backups, and long histories](review-backups-and-history.md)
- [A key that only backs up](backup-key.md)
- [An outside check of backups, the index, extracts and cells](outside-check-data.md)
- [A longer lease on a full link, which was not kept](longer-lease.md)
- [A restart with a million servers](million-restart.md)
- [`hot-five` while a verifier is paused](paused-hot-verifier.md)
- [Three small changes to a coordinator, and the marks that stay missed](coordinator-trims.md)
- [The herd](herd.md)
- [Where the time goes](where-the-time-goes.md)
- [The ledger on eight machines](ledger-on-machines.md)
- [Why commits slowed down beside idle replicas](slow-commits.md)
- [The ledger's marks for 0.9.0](ledger-marks-0.9.0.md)
- [Five small verifiers on separate machines](hot-five-on-machines.md)
- [A second reading of the ledger's last changes before 0.6.0](review-release-ledger.md)
- [Speed beside 0.5.1](performance-0.6.0.md)
- [Release 0.8.0 beside 0.7.0 and the baseline](performance-0.8.0.md)
- Reviews, by testers who were models: [inputs and time](review-inputs.md), [what outlasts a restore](review-lasting-changes.md), [watched servers](review-watch.md), [the upgrade and the guards](review-upgrade-and-guards.md),
  [late lists](review-late-lists.md), [the roll call](review-roll-call.md), [promises and copies](review-promises-and-copies.md), [the sportsbook](review-sportsbook.md)

## Around the release of 0.6.0

- [The last checks of 0.6.0](release-0.6.0.md)
- [A second reading of the checks and late changes before 0.6.0](review-release-checks.md)

## 0.7.0

- [What was kept of the work that did not land](refused-work.md)
- [Tests that had been weakened](weakened-tests.md)
- [A test for each known issue](known-tests.md)
- [A proof that binds](binding-proof.md)
- [What the fixes cost a check](cost-of-fixes.md)
- [Tests that took a stall for a failure](stalls-in-tests.md)
- [Promises that the manual had lost](promises-in-the-manual.md)

## 0.8.0

- [The earlier testers' scripts, before 0.7.0](testers-scripts.md)
- [The earlier testers' scripts, before 0.8.0](testers-scripts-0.8.0.md)
- [The last check of 0.8.0](last-check-0.8.0.md)
- [A suspended leader commits nothing](suspended-leader.md)
- [Guards that stopped a healthy service](false-alarms.md)
- [A load test and a prober](probe.md)
- [Containers and names](containers.md)
- [Clients spread checks by region and load](spreading-checks.md)
- [Admission counts the queue, and rehearses the capacity](counted-queue.md)
- [Admission on hosts that stall](jitter.md)
- [Admission aims at a longer queue while the load may fit](hopeful-aim.md)
- [Evidence for ordinary bettors](ordinary-links.md)
- [Faults that last, beside a majority that works](lasting-faults.md)
- [An attempt to cheat with carried answers](carried-answers-attacked.md)
- [Splitting the ledger's three largest types](splitting-types.md)
- [Cheaper delay lines and stations](lab-lines.md)
- [Keys for a host's customers](customers.md)
- [The backends' side of a check](backends-side.md)
- [Slack for five small verifiers](verifier-slack.md)
- [A second reading of a check's quicker path](check-path-second-reading.md)
- [How near its roofline a coordinator can get](coordinator-roofline.md)
- [A second reading of customers' keys, the parallel fold and pages of verdicts](customers-second-reading.md)
- [A second reading of replication and admission](ledger-second-reading.md)
- [Ten thousand new seeds, before 0.8.0](seeds-0.8.0.md)
- [A second reading of the last changes before 0.8.0](saves-second-reading.md)
- [The last checks of 0.8.0](release-0.8.0.md)

## 0.9.0

- [A verdict is returned only once a majority has noted its commit](attested-commits.md)
- [Only one history serves](overlapping-witnesses.md)
- [Keeping the backup on time beside a bucket that drops requests](backup-under-faults.md)
- [One rule for a leader that cannot do its job](leaders-duties.md)
- [What to do about two clocks that lose time](clocks-that-lose-time.md)
- [Travel from every earlier place](travel-from-every-place.md)
- [A cheater who checks again](checking-again.md)
- [A store that answers before it syncs](unsynced-archive.md)
- [New seeds, before 0.9.0](seeds-0.9.0.md)
- [Release 0.9.0 beside 0.8.0, on one machine](performance-0.9.0.md)
