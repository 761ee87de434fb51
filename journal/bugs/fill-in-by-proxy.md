# The prover mixed direct UDP with proxied WebSockets

**Found by** an independent tester (a model) of the clients.

**How it showed.** With `HTTPS_PROXY` set and UDP reaching three verifiers, an honest prover got `address_mismatch`.

**Cause.** The WebSockets that make up for silent verifiers went by the proxy, so those verifiers saw another address.

**Fix.** They go by no proxy. A report that still shows another address, as behind a NAT with several, is left out.

**Cost.** A machine whose TCP must go by a proxy gets only the reports that UDP gave.

**Test.** `TestReportsFromAnotherAddressDoNotFillIn`.
