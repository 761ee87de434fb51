# A review of what outlasts a restore

A tester (a model) that wrote none of [the mechanism](one-way-to-outlast.md) read it, took each kind of catalog entry in turn, and ran the scripts for keys, backups and recovery.

## Faults

Each was shown by a failing test or a measurement, and is fixed.

| Fault | Cause | Fix |
|---|---|---|
| Making 50,000 API keys ran past a script's limit of 400 s. | Keys are now listed, and five nodes read their whole lists back at each change. | A list of over 256 KiB is read back every 15 s. The script then took 160 s. The machine was busy both times, and the first run also shared its cores. |
| A server was checked under an old term, with no word. | Any enrolment ended a suspension, though a server keeps the data, labels, addresses and interval that its list leaves out. | The lists say which of those four an edit changed, and an enrolment must give them. |
| A coordinator served a restored catalog that lacked its revocations. | It took the ledger's refusal of its list for a failure of its own disk. | Only the latter lets it go on. |
| A second restore brought back changes that `--erasures-only` had left out. | A list is applied 500 items at a time, and the record that left a change out could be on a later page. A replica's late list had that fault before. | Pages are in the order of the changes, and such a record comes first. |
| Sorting the excuses of 50,000 suspended servers took 44 s, at each count and for ever. | Each server went through all excuses. | They are indexed by enrolment: 50 ms. |
| A server stayed suspended when a later list showed that the edit was taken back. | The redo only ever began suspensions. | It ends them too. |

By arithmetic, suspending 50,000 servers was also one entry of about 25 MB, against a limit of 32 MiB. It is now saved in parts.

For the second fault, a second hash of just the optional terms was weighed. It cannot tell a term that was lost from one that the tenant has changed on purpose, so it would refuse sound enrolments.

## What held

- No copied kind names a subject. Timers list only a renewal, a change of keys, a verifier's loss of standing and a metro's respelling.
- With this program under cluster version 1, 0.5.1 checked its backups, with and without a leader, read its lists, and restored from them: a new tenant and key were there, and a revoked key was refused. This program checked a backup of 0.5.1.
- By reading: a border's redo keeps its order through a second restore, a late list and the migration of old regions.

## Left as it is

- API keys are now listed when they are made. A late list from between a key's creation and its revocation brings it back, if no record of the revocation survives.
- Each edit of servers adds to the lists for ever, and only the tenant's daily allowance bounds that.

Three more were left open here, and [fixed afterwards](signed-archive-list.md).
