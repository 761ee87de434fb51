# Recording changes for auditors

## The problem

A verdict is only as good as the border, the keys and the list of servers behind it. The coordinators logged the operator's changes
to their own standard error. A tenant's auditor could see a region's versions, and not who had uploaded them, or that a server's
key had been swapped.

## Options

| Option | Why not |
|---|---|
| Each route writes a record | A new route can forget to. Agents' joins do not go through the routes' common path at all |
| Records in the tenant's log of verdicts | They would be chained and in the tree. But a save and a change to the catalog are two entries, so a crash could leave either alone, and every reader of that log takes its entries for verdicts |
| Read the catalog's revisions | The ledger keeps only each key's last value once the log is packed, and never knew who asked |
| **The catalog records them, in the same transaction** | Chosen. A kind of entry says once what an auditor sees of it, and every write of that kind is compared with what was there |

Each tenant has a counter that its recorded changes depend on. So numbers have no gaps and a cursor misses nothing, and two of one
tenant's changes that race cost a retry. Keys made of a time and a random part need no retry, but a change that commits late could
then land behind a reader's cursor. Shared regions have their own counter, since nothing may depend on an order across tenants.

## What it costs

A changed server now also writes its old and new values, which count against the tenant's daily allowance. The snapshot holds the
whole catalog, so it grows with these records as it does with former servers. They are not signed: that needs them in the tree.
