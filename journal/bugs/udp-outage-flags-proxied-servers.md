# The service's loss of UDP flags honest servers whose agents have a proxy

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** All verifiers lost UDP for 20 s. Three honest servers were flagged `shared_address` or `address_mismatch`, inside an outage that the statement lists.

**Cause.** The prover falls back to WebSockets through its proxy. `takeCheck` takes the address before it asks whether an outage disturbed the check.

**Open.** No fix has been tried. An address seen during an outage could be ignored.

**Test.** `TestKnownAnOutagesDetourIsHeldAgainstAServer`, which is expected to fail.
