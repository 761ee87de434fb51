# Alerts, usage and the operator's reading

## Paging

A total outage fired the same alert as one dead verifier, after two minutes. Now ten alerts page, and they are mostly about what tenants see.
With a real Prometheus and the shipped configuration, two of three replicas were killed under two checks a second. In that one run `NoLeader` had fired after 15 s, and the fast burn after 20.

The burn rate counts what coordinators see. So it overcounts a refusal that the client then took to another coordinator, and misses an ask that reached none. `NoCoordinator` covers the worst of that.
The usual short window of five minutes is two here, so that the alert ends sooner. An outage spends the hour's threshold in five seconds anyway.

## Usage

| Option | Why not |
|---|---|
| Replicas count as they apply | Exact and free to read, but the one goroutine that applies would decode each record, and snapshots would grow by tenants times days. Old history would have no counts. |
| Read the log for each question | A month is a billion verdicts, and expired ones would be lost to the bill. |
| Workers fold the log, and save counts with their cursor | Taken. It reads each verdict once more. Its cost at the peak is not measured. |

## The operator's reading

An entry for each request would put a million in the log for one export. One entry covers a key for an hour, and is saved before anything is read.
The cost: while the ledger can save nothing, as with full disks, an admin key cannot begin to read a tenant's verdicts. The tenant's own keys can.
Whoever has a replica's credentials or a backup reads with no entry.
