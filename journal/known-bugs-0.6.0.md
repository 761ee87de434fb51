# The bugs that 0.6.0 admitted

A reviewer (a model) listed 82 bugs from the documents and the journal of 0.6.0. This is where each stands in 0.7.0. Its file names the tests.
"Part" means that some cases are fixed. What is left of those, and all that is open, is in [the README](../README.md#known-issues).
The bugs that testers showed with scripts have files of the scripts' names in [bugs/](bugs), and [their last run](testers-scripts.md) has the counts.

| | Bug | Now | Files |
|---|---|---|---|
| 1 | Every disk is put back | Part | [rollback-of-every-node](bugs/rollback-of-every-node.md) |
| 2 | A rollback while those who know are away | Part | [k2-witnesses-unreachable](bugs/k2-witnesses-unreachable.md), [k2-power-cut-two-disks](bugs/k2-power-cut-two-disks.md) |
| 3 | A restore without marks | Part | [restore-without-marks](bugs/restore-without-marks.md) |
| 4 | Two verdicts from copies or a stranded entry | Open | [k4-copied-majority](bugs/k4-copied-majority.md), [k4-stranded-entry](bugs/k4-stranded-entry.md) |
| 5 | A clone's erasure | Part | [clone-of-stopped-ledger](bugs/clone-of-stopped-ledger.md), [clone-took-the-archive](bugs/clone-took-the-archive.md) |
| 6 | A ruined backup's age | Part | [overwritten-backup](bugs/overwritten-backup.md) |
| 7 | Changes succeed before `take-archive` | Part | [untaken-archive](bugs/untaken-archive.md) |
| 8 | A force beside a leader | Fixed | [k8-force-beside-a-leader](bugs/k8-force-beside-a-leader.md) |
| 9 | A replaced history resumes | Fixed | [k9-replaced-history-resumes](bugs/k9-replaced-history-resumes.md) |
| 10 | Removed replicas' disks | Part | [k10-removed-replicas-old-disks](bugs/k10-removed-replicas-old-disks.md) |
| 11 | Retention with all clocks ahead | Fixed | [all-clocks-ahead-expire](bugs/all-clocks-ahead-expire.md) |
| 12 | The last seconds in a recovery | Part | [last-seconds-of-backup](bugs/last-seconds-of-backup.md) |
| 13 | An answer dated early | The test was wrong | [tcp-answer-dated-early](bugs/tcp-answer-dated-early.md) |
| 14 | Hidden paths of packets | Part | [hidden-packet-paths](bugs/hidden-packet-paths.md) |
| 15 | Slow clocks | Part | [slow-clock-before-found](bugs/slow-clock-before-found.md), [loss-within-a-round-trip](bugs/loss-within-a-round-trip.md) |
| 16 | A cut that nobody saw | Part | [cut-that-nobody-saw](bugs/cut-that-nobody-saw.md) |
| 17 | A dead balancer | Part | [dead-balancer-blames-servers](bugs/dead-balancer-blames-servers.md) |
| 18 | Refusals excuse stopped servers | Fixed | [refusals-excuse-stopped-servers](bugs/refusals-excuse-stopped-servers.md) |
| 19 | Slots withheld in an outage | Open | [slots-withheld-in-an-outage](bugs/slots-withheld-in-an-outage.md) |
| 20 | A faked device walks | Part | [checks-that-pass-walk-the-origin](bugs/checks-that-pass-walk-the-origin.md) |
| 21 | `near` ignores doubts | Fixed | [gate-near-ignores-doubts](bugs/gate-near-ignores-doubts.md) |
| 22 | A circle is dropped | Fixed | [circle-dropped](bugs/circle-dropped.md) |
| 23 | A hole is dropped | Part | [hole-dropped](bugs/hole-dropped.md), [rings-in-unknown-members](bugs/rings-in-unknown-members.md) |
| 24 | A bettor in a zone is clear | Fixed | [zone-rings-cross](bugs/zone-rings-cross.md), [tenant-zones-hide-shared](bugs/tenant-zones-hide-shared.md) |
| 25 | One metro counts as three | Part | [one-metro-three-names](bugs/one-metro-three-names.md) |
| 26 | An extract lacks verdicts | Part | [extract-lacks-verdicts](bugs/extract-lacks-verdicts.md) |
| 27 | A pack is altered before it is indexed | Open | [pack-altered-before-index](bugs/pack-altered-before-index.md) |
| 28 | All clocks are wrong alike | Open | [all-clocks-ahead](bugs/all-clocks-ahead.md) |
| 29 | `status` passes while checks fail | Open | [status-passes-with-blocked-provers](bugs/status-passes-with-blocked-provers.md) |
| 30 | An expired pack is called lost | Fixed | [expired-pack-reported-lost](bugs/expired-pack-reported-lost.md) |
| 31 | Usage is short | Part | [usage-lacks-expired-verdicts](bugs/usage-lacks-expired-verdicts.md) |
| 32 | Honest slots are signed as missed | Part | [udp-cuts-unnoticed](bugs/udp-cuts-unnoticed.md), [honest-slots-signed-as-lost](bugs/honest-slots-signed-as-lost.md) |
| 33 | Dry runs, and a roll that undoes a drain | Fixed | [dry-run-passes-real-refuses](bugs/dry-run-passes-real-refuses.md), [killed-roll-leaves-drain](bugs/killed-roll-leaves-drain.md) |
| 34 | Expired verdicts in stray packs | Fixed | [late-removal-after-clocks-ahead](bugs/late-removal-after-clocks-ahead.md) |
| 35 | Servers are erased again by wrong dates | Part | [late-removal-after-clocks-ahead](bugs/late-removal-after-clocks-ahead.md) |
| 36 | The index keeps hashes | Part | [late-index-upload](bugs/late-index-upload.md), [purged-pack-put-back](bugs/purged-pack-put-back.md) |
| 37 | No list survives | Open | [no-list-survives](bugs/no-list-survives.md) |
| 38 | A restore ignores the archive's revocations | Fixed | [recovery-ignores-archives-list](bugs/recovery-ignores-archives-list.md) |
| 39 | Erased data stays in the bucket | Open | [late-put](bugs/late-put.md), [store-hides-versions](bugs/store-hides-versions.md) |
| 40 | Traces outlive an erasure | Open | [traces-outlive-erasure](bugs/traces-outlive-erasure.md) |
| 41 | Erased data in side copies | Fixed | [erased-in-side-copies](bugs/erased-in-side-copies.md) |
| 42 | Countries or a closure stay lost | Fixed | [late-closure](bugs/late-closure.md) |
| 43 | An expiring admin makes a lasting key | Fixed | [expiring-admin-makes-lasting-key](bugs/expiring-admin-makes-lasting-key.md) |
| 44 | A thief keeps a node's name | Fixed | [forged-certificate-renewed](bugs/forged-certificate-renewed.md) |
| 45 | Revoked credentials go on working | Part | [expired-stays-connected](bugs/expired-stays-connected.md), [revoked-authority-returns](bugs/revoked-authority-returns.md), [revoked-where-unheard](bugs/revoked-where-unheard.md) |
| 46 | A cloned prover reveals its key | Fixed | [cloned-prover-reveals-key](bugs/cloned-prover-reveals-key.md) |
| 47 | A regulator sees other regions' erasures | Part | [feed-other-regions-erasures](bugs/feed-other-regions-erasures.md) |
| 48 | The bucket is read or written with no key | Open | [read-without-a-key](bugs/read-without-a-key.md), [pack-altered-before-index](bugs/pack-altered-before-index.md) |
| 49 | A lent key, two liars or a microwave link | A limit of timing | [default-rule](default-rule.md) |
| 50 | Capacity falls | Part | [capacity-falls](bugs/capacity-falls.md) |
| 51 | A rush of slow provers | Part | [slow-rush](bugs/slow-rush.md) |
| 52 | Reads collapse | Part | [lookups-behind-polite-work](bugs/lookups-behind-polite-work.md) |
| 53 | A full link on starved cores | Part | [full-link-on-starved-cores](bugs/full-link-on-starved-cores.md) |
| 54 | A restart beside an absent replica | Open | [restart-needs-running-coordinators](bugs/restart-needs-running-coordinators.md) |
| 55 | A returning coordinator waits | Fixed | [binding-proof](binding-proof.md) |
| 56 | A restart with no witness | Open | [restart-without-witnesses](bugs/restart-without-witnesses.md) |
| 57 | A mark that was given up | Fixed | [k57-given-up-mark-stops-the-ledger](bugs/k57-given-up-mark-stops-the-ledger.md) |
| 58 | Agents pile up connections | Fixed | [abandoned-handshakes](bugs/abandoned-handshakes.md) |
| 59 | Unsubmitted challenges | Open | [unsubmitted-refusals](bugs/unsubmitted-refusals.md) |
| 60 | A large TLS hello | Open | [big-hello-to-coordinators](bugs/big-hello-to-coordinators.md) |
| 61 | A flood across cells | Part | [flood-across-cells](bugs/flood-across-cells.md) |
| 62 | Stalls beside a silent peer | Fixed | [stalls-beside-a-silent-peer](bugs/stalls-beside-a-silent-peer.md) |
| 63 | A rush with five replicas | Open | [five-rush](bugs/five-rush.md) |
| 64 | A clone's credentials raise the version | Open | [clone-credentials-raise-version](bugs/clone-credentials-raise-version.md) |
| 65 | A long listing of versions | Fixed | [slow-version-listing](bugs/slow-version-listing.md) |
| 66 | A restore on a clock that is behind | Part | [restore-on-a-clock-behind](bugs/restore-on-a-clock-behind.md) |
| 67 | A verifier stays away | Fixed | [cut-verifier-stays-away](bugs/cut-verifier-stays-away.md) |
| 68 | Handshakes from many addresses | Open | [handshakes-from-many-addresses](bugs/handshakes-from-many-addresses.md) |
| 69 | Five verifiers at the peak | Open, a target | [hot-verifiers](hot-verifiers.md) |
| 70 | The peak's p99 | Open, a target | [peak-on-machines](peak-on-machines.md) |
| 71 | A rolling restart misses checks | Open, a target | [rolling-verifiers](rolling-verifiers.md) |
| 72 | The feed's speed | Open, a target | [bulk-reads](bulk-reads.md) |
| 73 | A million servers | Open, a target | [million-servers](million-servers.md) |
| 74 | The first `seq` | Fixed | [first-number-jumps](bugs/first-number-jumps.md) |
| 75 | Work that grows with a fleet | Part | [fleet-work-grows](bugs/fleet-work-grows.md), [lists-grow-for-ever](bugs/lists-grow-for-ever.md) |
| 76 | Needless INCONCLUSIVE | Part | [only-the-centre-is-up](bugs/only-the-centre-is-up.md), [one-route-takes-a-verifier-out](bugs/one-route-takes-a-verifier-out.md) |
| 77 | A finish needs every verifier | Fixed | [finish-needs-every-verifier](bugs/finish-needs-every-verifier.md) |
| 78 | The step `race` failed | Probably Go's own bug | [race-detector-crash](bugs/race-detector-crash.md) |
| 79 | A test of purging failed | Fixed | [search-misses-compacted-file](bugs/search-misses-compacted-file.md) |
| 80 | Admission's other seeds | Open | [admission-other-seeds](bugs/admission-other-seeds.md) |
| 81 | Drills on a busy host | Open | [weakened-tests](weakened-tests.md) |
| 82 | Tests in real time | Part | [busy-tests](busy-tests.md) |
