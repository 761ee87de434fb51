# A removed coordinator's open connection was still served

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** It read tenants' activity after its removal and after the revocation of its authority.

**Cause.** Certificates were checked only at the handshake on the public port.

**Fix.** Each request's peer is checked again.

**Cost.** None.

**Test.** `TestARemovedCoordinatorStrandsNobodyAndLosesItsOpenConnections`.
