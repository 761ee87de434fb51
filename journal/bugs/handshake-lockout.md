# Abandoned handshakes cut off other addresses

**Found by** an independent tester (a model) of overload.

**How it showed.** While one address sent a TLS hello and left, thousands of times a second, 77 of another address's 100 connections were closed at once.

**Cause.** An evicted connection was closed, but its handshake went on waiting for a turn, so it was not released. The pool then [refused everyone](pool-lockout.md).

**Fix.** Closing a connection ends its wait, and the pool stops only the address that is slow to leave.

**Cost.** One context for each connection.

**Test.** `TestAClosedConnectionStopsWaitingForItsTurn`.
