# Open bugs and leads that have no test

Each was seen by a model, in fixing or reviewing something nearby. None has been shown on a cluster, and none has had a real attempt at a fix, except where this says so.
Those that users can meet are in [the known issues](../../README.md#known-issues).

| What may go wrong | Cause | Found by |
|---|---|---|
| A finding about a verifier that never returns is passed on for ever | Nothing ages findings. | The same |
| With two of five verifiers' clocks behind and two others stopped, asks get retry-later and not `verifiers_down` | Seen once on a cluster. Not looked into. | An independent tester of the core |
| `status` stays unhealthy for 40 s after a purge that follows a change of `--window` | Seen once in six runs, on a crowded machine. Not known. | A reviewer of the backup fixes |
