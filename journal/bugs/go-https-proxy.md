# Go could not use an https:// proxy together with the cluster's authority

**Found by** an independent tester (a model) of the clients.

**How it showed.** Every call failed with "certificate signed by unknown authority", while curl and Node worked.

**Cause.** `net/http` checks a proxy against the authorities that are given for the far server.

**Fix.** The dial makes the TLS connection to such a proxy, with the system's authorities.

**Cost.** Whoever added the proxy's authority to the cluster's file must give it to the system instead.

**Test.** `TestTheSystemsAuthoritiesVouchForAnHTTPSProxy`.
