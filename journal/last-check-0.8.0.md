# The last check of 0.8.0

A tester (a model) who wrote none of the code listed what the brief and the manual promise. It recorded what clients sent and got back while nodes failed, and held each record to that list.
**It found no lost verdict, no second verdict and no wrong answer.** It found one new bug, which costs an ask: [a challenge expired as soon as it was issued](bugs/challenge-expired-at-birth.md).

The checker is an earlier tester's, with its rules brought up to this manual. It imports nothing of the product, and is not in this repository. [`lab/promises`](../docs/lab/promises.md) is another.

## The cluster and its clients

Each run had three or five replicas, three coordinators and nine verifiers around Colorado, as processes on four or six cores of a busy machine, on a map slowed 40 times. Five verifiers were built with `-tags alwayscarry`.
Six tenants sent plain requests, batches and streams. A seventh had six real agents, and a customer whose key was held to a label that two of the servers gained and lost.

- **Provers.** Three in four took carried reports, and one in five was patient, with jitter. Nearly one in five was a cheater from 1 to 330 km outside. Most had a proxy inside, which answered early with a blank signature, an old one or another key's.
  Some then signed the carried nonces, or called the report measured. Others had a copy of the key beside every verifier outside.
- **Submitters.** One in four submitted at all three coordinators, at once or up to 0.8 s apart, and some of those with different reports, or gave up early. Others were late, or sent altered reports or another check's.
- **Faults.** Kills, stops, pauses, cuts in one or both directions, flapping, and empty and old disks or machines of a minority. Every node died at once, most replicas' syncs hung, and a zone went silent before the other replicas restarted.
  Rushes of 600 to 2,500 asks a second met slow disks or thin links. The bucket was a real S3 server, which was down, slow or late, failed requests or lost replies.

## The runs

2fd0fb76 is the release candidate, and 14c89d71 has the two changes to the product that followed it. Faults are counted for each node, and some runs drew from only part of the list.

| Commit | Replicas | Archive | Load for | Faults | Verdicts | CONFIRMED | Carried | Patient | Cheaters | Flags |
|---|---|---|---|---|---|---|---|---|---|---|
| 2fd0fb76 | 3 | None | 230 s | 209 | 8,841 | 1,562 | 4,124 | 1,158 | 1,059 | None |
| 2fd0fb76 | 5 | Failing | 230 s | 235 | 6,735 | 1,370 | 3,975 | 1,117 | 1,028 | None |
| 2fd0fb76 | 3, with steps of all clocks | Failing | 240 s | | | | | | | Void |
| 2fd0fb76 | The same | Failing | 240 s | 188 | 46,999 | 1,054 | 2,692 | 776 | 686 | None |
| 2fd0fb76 | 5 | Failing | 210 s | 161 | 24,203 | 1,363 | 3,589 | 1,060 | 972 | Usage |
| 2fd0fb76 | 5 | None | 170 s | 165 | 8,433 | 1,648 | 4,647 | 1,372 | 1,280 | None |
| 2fd0fb76 | 3 | Failing | 200 s | 209 | 9,530 | 1,534 | 4,178 | 1,180 | 1,097 | Stalls |
| 2fd0fb76 | 3, with six rushes | None | 130 s | 94 | 30,915 | 2,420 | 7,270 | 2,150 | 1,988 | None |
| 14c89d71 | 3 | None | 190 s | 174 | 23,185 | 2,794 | 7,254 | 2,092 | 1,997 | Early expiry |
| 14c89d71 | 5 | Failing | 190 s | 201 | 9,510 | 1,483 | 4,050 | 1,160 | 1,064 | None |

That is 168,351 verdicts, of which 31,527 were returned by several coordinators, with 183,558 reads and 4,382 changes. Two more runs, one at each commit, tried to repeat the early expiry. They had 13,579 verdicts, and no flag.

| Flag | What it was |
|---|---|
| Early expiry | [The new bug](bugs/challenge-expired-at-birth.md) |
| Stalls | Two [known issues](../README.md#the-ledger-stops). No verdict came in 10 s after every node had died, while the bucket lost replies for the first 7 of them. And the ledger waited for a replica that had been cut off under a second before another restarted. |
| Usage | One answer in 409 was no count of a start of the log. It said that it was incomplete, and counting passes over a pack that the bucket fails to give. The complete answers were right. The rule asked for more than the manual, and now holds such an answer only to the log's totals. |
| Void | The tester's wrapper for slow disks undid the step of a restarted replica's clock, so the bucket refused that replica, and the final log could not be read. Nothing was judged. |

A rehearsal also flagged a verdict that a customer's export lacked. The label had been taken off within a second of it, and the rule had taken the ledger's time for the wall clock's. It now ends at the time at which the verdict was first read.
`backup fetch` often failed while the bucket did, and in one run [a gap](bugs/backup-gap-under-faults.md) in its log stood for over 10 s. `status` failed at the end of most runs. In those that were read, it named verifiers whose machines had been put back.

**The checker can fail.** One record of five replicas was spoilt in 29 ways, such as a lost or second verdict, a confirmed cheater, a false carried answer, a verdict with no majority and another's verdict in a customer's export. It noticed each.
On the first record one of those, the confirmed cheater, did not trip its own rule. It is now planted in a tenant whose verdicts are never erased.

## The promises that were checked

A case is one answer or report that a rule applied to, in the nine runs above that were judged.

| Promise | Source | Cases |
|---|---|---|
| Nobody outside is CONFIRMED, and no cheater is | Brief 1 | 24,203 and 11,171 |
| CONFIRMED has four surrounding reports and an anchor, or names its waiver. With fewer there is none | Brief 1, 2 | 15,219 and 126,556 |
| No nonce comes twice. A report that is used is the verifier's own, and no shorter than the second fastest valid answer was held, in a patient check too | Brief 1, [protocol](../docs/protocol.md) | 1,594,287 and 257,276 |
| No report is used from a verifier that was paused, killed or cut off before the submission | Brief 1 | 9,220 |
| A carried report is used only by rule 6, and only if every carried answer is valid. `bad_answers` needs a false one | [Judge](../docs/judge.md#carried-answers) | 96,546 |
| Nobody inside is REJECTED, and every signed distance is true | Judge | 142,888 and 43,510 |
| Decisions, doubts, zones and a token's life follow from the ask | [Gating](../docs/northline.md) | 168,351 |
| Overload gets a documented retry-later, with its wait | Brief 2, [admission](../docs/admission.md) | 164,680 |
| A challenge that is submitted again and again while others are served gets its verdict | Admission | 17,978 |
| Every answer for a challenge is the same verdict or a rejection. After `challenge_expired` it has none | Brief 3 | 817,502 and 12,025 |
| A challenge lives for 30 s, unless an epoch ends | [Ledger](../docs/ledger.md#time) | 173,968, **of which 6 failed** |
| No verdict is returned while most replicas are dead, paused or cannot sync | Brief 4 | 1,311 |
| Whatever was returned or read is in the final log, in an unbroken chain, whichever replica leads | Brief 4 | 2,176,182 |
| Look-ups, tails, heads and searches have all that was returned before, in order, and no other tenant's | Brief 4 | 272,270 |
| Checkpoints and proofs fit the log. Exports, extracts, the feed, usage and backups are complete, and `verify` passes | [Auditing](../docs/auditor.md) | 13,475, and 32,268 |
| An erasure holds at once for every read and repeat, and nothing else is redacted. Holds and a minimum age keep verdicts | [Erasure](../docs/erasure.md) | 44,205, and 635 |
| A purged name is on no disk, and in no version of a pack | Erasure | 11 purges. The bucket could be listed for only 2 |
| A revocation, a border or a setting binds every ask that follows its answer | [Changes](../docs/architecture.md#changes) | 182,192, and 39,308 for verifiers |
| A repeated change is made once, and listed in order | [API](../docs/api.md#repeating-a-change) | 3,970 and 13,570 |
| A customer's key reads its servers and their verdicts, all of them and no others. It learns no other label, gets `forbidden` elsewhere, and ends when it is revoked | [Customers](../docs/customers.md) | 32,545 |
| After a zone is lost checks go on, also once the other replicas have restarted | [Ledger](../docs/ledger.md#suspended-replicas) | 39 |

Apart from that early expiry, no statement of the manual was found false.

## What these records do not show

- **A record cannot show** that a write was durable. A power cut here kills processes, and the kernel keeps what they had not synced. Only the hung syncs bear on it.
  Nor can it show on which side of a queue a stamp is taken, that nonces cannot be predicted, or any rate or wait at full scale: 18,000 checks a second, 400 verifiers, or 50,000 challenges in a failover.
- **These need a load or a fault that the runs lacked:** a lying verifier, a minority of wrong clocks, P-256 keys, provers on WebSockets, proofs of data, the figures in statements, gates and libraries, rotations of keys, spares, damaged or full disks, `restore` and `recover`.
  Nothing expired either, since steps of the clocks do not count towards a retention period. `lab/promises` and [the earlier scripts](testers-scripts-0.8.0.md) have most of these.
- The agents had no delay, so their verdicts were `discs_disagree`. That is enough to show who may read them.

## A second reading of three late changes

These ran on a build from shortly before the candidate. None showed a loss, a wrong answer or a regression.

**3c80b615, a force beside a follower of 0.7.0.** This was its first play with 0.7.0's own program.

| The follower of 0.7.0 | Runs | Result |
|---|---|---|
| Was left out with 32 verdicts that the force gave up, while cut off, paused or dead | 3 | It was shut out, and no verdict was returned while only it could make a majority |
| Was left out with nothing of its own | 10 | In 8 it returned and counted, and had every verdict once the leader's disk was emptied. In 2 the force was refused |
| Was in the forced majority | 1 | Checks resumed, and nothing was lost |
| Ran under load, with two forces, empty disks and packs | 1 | 13,757 verdicts, and no flag |

The refusals named both coordinators, which were running. A repeat showed why: the tester's cut let the command reach that follower, which had an unconfirmed verdict and could hear no coordinator. That is safe, but the message does not name the replica.
On real processes a greeting shuts the follower out first, so these runs do not reach the race that the simulation has.

The test that this commit replaced only looked at a probe. The new one is stricter: it checks the commit, and fails with the guard off, or off by one.
It did pass when an end that the leader's log does not have was believed. aa2d125b added that case, and the same planted bug is now caught.

**faf692cb, suspension after 3 s.** Two runs of 120 s, with three and five replicas, had 54 cuts, pauses and hung disks of 2.5 to 4.5 s, in quick succession. Empty disks, old disks and restarts of all followed them.
None of 13,483 verdicts was lost, and the ledger always settled by itself.

**9218b5b9, tombstones.** Reading found no hole. In one run with a bucket that answered late, the search index's tombstones were put, and one was seen to be deleted.
No pack expired in any run, so only that commit's own test shows its fix. In this run and the two above, the checker's only flags were rules that it still had from 0.7.0.
