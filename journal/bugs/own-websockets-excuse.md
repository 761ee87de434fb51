# One coordinator's blocked WebSockets excused servers' missing reports

**Found by** a reviewer (a model) of loosened tests.

**How it showed.** By reading. The reviewer expected signed outages, but those go by UDP. The coordinator did mark each missing report of a watched server as the verifier's fault.
On a cluster of 0.5.0, one coordinator's WebSockets were dropped, and a server's own firewall hid two verifiers of five. The server was shown as `unprovable` for a `service_outage`.

**Cause.** It took its own tests of WebSockets for everybody's, as it [once did for UDP](own-network-outage.md).

**Fix.** Coordinators compare both transports. A wrong certificate, and other faults that pass a ping, still count on one coordinator's word, since the others may not have met them yet.

**Cost.** One more list in the answer of a coordinator to another, which 0.5.0 ignores.

**Test.** `TestAWebSocketThatAnotherCoordinatorCanUseIsNotBlocked`. On the same cluster the cause is now `fits_site`.
