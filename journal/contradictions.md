# Where the documents contradicted each other

An independent reader (a model) listed every promise of 0.4.0's documents, and found 18 pairs that disagree. Each was settled against the code.

| Subject | Settled |
|---|---|
| `challenge_expired` says "no verdict", but also answers for one past its retention | The answer and the documents now say that the log has none. |
| A resubmission "gets the same verdict" | The description names the exceptions: redacted, past retention, set aside, sealing key revoked. The third promise allows a rejection. |
| An altered report: `bad_report` or `bad_signature` | The first if it cannot be read, the second otherwise. `api.md` was wrong. |
| Asks when verifiers are down | They get a challenge and `verifiers_down`. `admission.md` and the description of `status` were out of date. |
| An unsure ledger stops, but a rollback can go unnoticed; a replica that runs twice | Fixed in the code by [durable witnesses](durable-witnesses.md). `promises.md` names what no software can notice. |
| A minority needs no help, but one dead and one restarted stop the ledger | [The stop is needed](durable-witnesses.md). A restarted replica counts as down, and the page says so. |
| A late list's revocations always apply, but not to an entry that has changed | See [the guide on backups](../docs/operations-backup.md#the-replicas-lists). |
| A join token works once more after a recovery | Fixed in the code. |
| A sheet is applied whole, but a part of a long one may be saved | Whole. A long sheet is saved as a plan that any coordinator finishes. The other sentence is the history of 0.2.0. |
| An API key is given once, but a repeat gets it again | The description names the repeat, and its `conflict`. |
| A longer route costs no refusals | See [overload](../docs/admission.md#overload). |
| How soon a revocation holds | 5 s, now in the operator's guide. |
| A slow clock is found in 25 or 30 s; "every error lengthens a trip" | 30 s. `time.md` says that a slow clock is for coordinators to find. |
| A challenge lives 30 s, 31.6 s, or 27 to 33 s; a pause voids at 50 or 150 ms | 30 s of the ledger's time, which can run 5% slow. The outside check's figures add its own margin for not seeing inside. The 0.7 s for a freeze is gone with the [roll call](roll-call.md). |
| 31 probes, or 31 after the first | After the first. `data.md` was wrong. |
| A slot is half of the interval | And 5 s at least. |
| A tenant's key has five scopes or six | Six. The comment was wrong. |
| Three or five replicas, or one to nine | Three or five as a rule, nine at most. |
