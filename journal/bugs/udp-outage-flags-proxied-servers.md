# The service's loss of UDP flags honest servers whose agents have a proxy

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** All verifiers lost UDP for 20 s. Three honest servers were flagged `shared_address` or `address_mismatch`, inside an outage that the statement lists.

**Cause.** The prover falls back to WebSockets through its proxy. `takeCheck` takes the address before it asks whether an outage disturbed the check.

**Fix.** No address is taken from a verifier that [lacked UDP](near-verifiers-lose-udp.md). That is known up to 9 s late, and one check raises these flags. So an agent that has had UDP also keeps off its proxy until UDP has failed for 12 s.

**Cost.** An agent whose own UDP is blocked has failed checks for those 12 s.

**Tests.** `TestALossOfUDPExcusesOnlyWhatItCanHaveCaused` and `TestUDPThatHasWorkedIsExpectedUntilItHasFailedForAWhile`.
