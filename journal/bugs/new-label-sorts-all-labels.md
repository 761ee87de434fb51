# A list with a new label costs as much as all of the tenant's labels

**Found by** a tester (a model), in the set-up of an earlier tester's script. **Open,** and in 0.7.0 too. `TestKnownANewLabelCostsAsMuchAsAllOfTheTenantsLabels` is expected to fail (107,000 allocations among 8,000 labels, 13,000 among 16).

**How it shows.** Servers are enrolled in lists of 2,000, each server with 16 labels of its own, on nodes with two cores. The first list takes 2 s, and the 16th takes 14 s.
From about 34,000 servers, which have 540,000 labels, `fleet enrol` exits with 4 and "the ledger did not answer". Two lists passed when they were repeated, and the 20th failed for two minutes. Under 0.7.0 the 19th did.
The ledger is well: the coordinator's worker is busy. Nothing is lost, and 50,000 servers that share 5,000 labels enrol in under 25 s.

**Cause,** by reading and not from a profile. If a change brings one new label, `checkNewLabels` in `internal/worker/watch/spellings.go` collects all of the tenant's labels twice, sorts them, and works out each one's spelling. That uses up the request's time.

**What might fix it.** Compare only the new labels' spellings, with a set that is kept beside the servers.
