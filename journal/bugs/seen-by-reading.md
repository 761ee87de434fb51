# Open bugs and leads that have no test

Each was seen by a model, in fixing or reviewing something nearby. None has been shown on a cluster, and none has had a real attempt at a fix, except where this says so.
Those that users can meet are in [the known issues](../../README.md#known-issues).

| What may go wrong | Cause | Found by |
|---|---|---|
| A finding about a verifier that never returns is passed on for ever | Nothing ages findings. | A reviewer of the fixes to verifiers' health |
| With two of five verifiers' clocks behind and two others stopped, asks get retry-later and not `verifiers_down` | Seen once on a cluster. Not looked into. | An independent tester of the core |
| `status` stays unhealthy for 40 s after a purge that follows a change of `--window` | Seen once in six runs, on a crowded machine. Not known. | A reviewer of the backup fixes |
| If a coordinator's clock steps back while it waits for others' marks, its worker waits that much longer | `awaitMarks` in `node/worker.go` compares wall clocks. It could count the coordinator's news instead. | A second reader of the ledger's fixes |
| With all verifiers and one coordinator dead, a second without a leader holds every other coordinator, and so blocks enrolling replacements | The wait for marks also holds the catalog. A restart with `--without-witness` ends it. | The same |
| A bucket that lists no version of `holder.json` within 4 s gains versions 30 times as fast | `Holder.Write` takes an empty listing for a short one. | The same |
| A peer whose certificate has expired stays connected to a node whose clock is behind | `identity/conn.go` compares with that clock, and not with the known date. | The same |
| A refused clone passes once a replica is added to it or emptied | Any empty folder counts as an original. | The same |
| The 1 s in which a replica only hears marks is used up by a slow start | It counts from the start of the process. Ten tries showed no harm. | A reviewer of the backup fixes |
| One coordinator whose own WebSockets are blocked signs outages | Only its UDP is compared with the other coordinators'. | A reviewer of loosened tests |
| Renewing a commitment five times a slot keeps an honest score from falling | `HeldUntilMs` may stay set. | A reviewer of the fixes to watched servers |
| An extract times out on a very slow link | Only full exports adapt their pages. | A reviewer of the fixes to exports |
| `fleet statement` gets `not_found` while retention expires a verdict that it cites | Seen once. | An independent tester of the clients |
| A backup that is taken a second after an erasure keeps the subject, and does not say so | Seen once. | An independent tester of the operator's tools |
| A restore replays a recovery key's change and its undoing through the key between; after `--erasures-only`, a second restore depends on the lists' order | By reading. | The same |
| One slow roll call gives its whole batch `unavailable` | `judgeSubmissions` fails them together. | An independent tester of the core |
| Asking at one coordinator and submitting at another looks like abandoning challenges | Each coordinator counts its own. | A reviewer of the fixes to admission |
| One burst of lapsed challenges lifts the bound on unsubmitted ones for a minute | `admit/outstanding.go` takes the peak second 30 times. It could take the sum of the last 30 s. | A second reader of the clients' fixes |
| Evidence against an erased server stays if its tenant has no other server | A store before midnight deletes the watcher, so `dropErased` in `watch/resume.go` is not reached. | The same |
| A Go prover waits 250 ms for each challenge if one verifier answers only on its second IP version | `prover/order.go` never comes to trust the first, though that reaches enough. | The same |
| A border is refused if one part bridges another's bay | `region/nested.go` tests edges only at their ends. | The same |
