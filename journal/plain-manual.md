# A manual in the field's words

The manual used short everyday words with private meanings. Nobody could search it for backpressure, high-water mark or quarantine.
An editor (a model that had not seen the project) read each page once, and rewrote what it could not follow. No second outsider has read the result.

## What the reader could not understand

| The manual said | What was wrong |
|---|---|
| "have synced a proposed verdict, and then their notes of it" | A note was also a message left with a verifier, a column of `verifiers list` and a C2SP format. |
| "`replica status` says whose word it lacks" | It means which node the ledger waits for. Elsewhere somebody's "word" was an unverified claim. |
| "a rollback that leaves no witness" | The glossary's witness was a verifier that scores a server's data. |
| "that wait was delay, and becomes the floor" | Wait and delay are synonyms to an outsider. Here they were queueing and latency. |
| "a cut that loses no beat ... passes for delay" | A partition that only delays heartbeats cannot be detected. |
| "the others are also kept for the regions that will need them" | "Kept" meant that a drain is refused. |
| "Removing either kind of reader revokes every staged key" | No page said what a reader is. |
| "while a new authority has it written again" | The backup is rewritten after a rotation of the certificate authority. |
| "A later check that fails ends the pass" | A pass was also a verifier's ticket. |
| "Unconfirmed verdicts" | It reads as "not CONFIRMED", and means "not known to be committed". |

The commonest trouble was an exception that came before its rule, or a mechanism with no purpose given. The replicas' lists, for one, never said that they stop a restore from bringing back erased data.

## The words chosen

| Word | Its one meaning | Its other meanings are now |
|---|---|---|
| Set aside | A verdict that a recovery could not show to be committed | Quarantined (a misplaced verifier), not used (a slow clock), renamed (files) |
| Mark | Only in high-water mark | Label, warning |
| Note | Only C2SP's signed note | High-water mark, message |
| Floor | Only in a metric's name | Baseline |
| Witness | A node that gives a starting coordinator its high-water mark, as in `--without-witness` | The verifiers that score a server |
| Fleet | A tenant's watched servers, as in `regioncheck fleet` | The verifiers |

Where a command or flag had the word, that meaning won. "Set aside" is in the API twice, so a quarantined verifier still shows as `set_aside`.
Also: a claim on the bucket is fencing, a cut is a partition, put back is rolled back, a stamp is a timestamp, and signed figures are distances.

Kept, although they are private: ask (a word of the stream), pass (a field), roll call, and the headings "shut out" and "Unconfirmed verdicts", which scripts and links use.
The program's messages, the code and the older parts of the package READMEs still have the old words.

## Cut, and only moved

Counted with `wc -w` over the editor's commits, for `docs/*.md` without the performance and sizing pages. Those pages ended at 22,532 words.

| | Words |
|---|---|
| Fewer in the manual | 2,457 |
| More beside the code, with new headings and introductions | 2,246 |
| Fewer in the repository | 211 |

**So nine tenths of the fall is moved text.** Plain sentences and examples cost about what the trimming saved, and only a last pass over repeated facts made the whole shorter.
The editor had guessed that rewording would save more. It could not, because the pages were already compressed, and no limit or format was to be lost.

| To | Words | What |
|---|---|---|
| `internal/coordinator/README.md` | 767 | Thresholds of roll calls, partitions and budgets, and rare cases of drains and the console |
| `internal/THREAT-TESTS.md` | 374 | The tests' names, with each threat repeated |
| `internal/verifier/README.md` | 366 | Timestamps, numbers of probes and shedding |
| `internal/ledger/README.md` | 232 | The files of high-water marks, and memory |
| `internal/protocol/wire/README.md` | 208 | The layouts of reports and roll calls |
| `evidence/README.md` | 151 | The bytes of the chain, leaves and checkpoints |
| Three others | 148 | Signing ahead, details of statements, and links |

The package does not install those files, so somebody who writes their own verifier of exports now needs the source for the chain's formula, as they did for the export's format.
The glossary lost terms that one page defines where it uses them, such as slot, epoch and spare. The runbooks and the prover's rules stayed in the manual, since users need them.
