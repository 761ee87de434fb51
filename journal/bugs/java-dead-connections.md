# The Java client kept using dead connections

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** A firewall forgot the client's connections. Six asks in a row timed out, while new connections worked.

**Cause.** Each try took another dead connection from the JDK's pool.

**Fix.** Java 17 cannot close idle connections, so the JDK's client is replaced when a connection that had worked breaks, or is silent while no other answers. With one coordinator, a call is repeated after 3 s.

**Cost.** The old connections stay open until they are collected.

**Test.** `ClientTest.leavesConnectionsThatAFirewallHasForgotten`.
