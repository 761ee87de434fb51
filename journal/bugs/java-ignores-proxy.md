# The Java client ignored `HTTPS_PROXY`

**Found by** a tester (a model) who tried faults that other systems' users report.

**How it showed.** A backend that had to use a proxy reached no coordinator.

**Cause.** The JDK reads only its own properties.

**Fix.** The client reads the variables as the others do, unless `https.proxyHost` is set.

**Cost.** The JDK can use only an `http://` proxy, so another kind is refused when the client is made.

**Test.** `ClientTest.goesThroughTheProxyThatTheEnvironmentNames` and `noProxyTakesDomainsAddressesPrefixesAndPorts`.
