# Handshakes from many addresses hold up everybody's

**Found by** a reader (a model) of the manual's limits. **Open.** No fix was tried.

**How it shows.** Addresses take turns at TLS handshakes, so a new client waits for one handshake of each address that floods. Open connections are not affected.

**Cause.** Nothing but its address is known of a caller before its handshake.

**What could be done.** Turns by network would stop one network's flood, but not one from many, and would slow the honest clients of a large carrier.
Addresses that have lately shown a key could go first. A new bettor's address would still look like the flood's.

**Test.** `TestKnownHellosFromManyAddressesHoldUpAnotherNetworks` is expected to fail.
