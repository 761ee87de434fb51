# A session's calls had no deadline

**Found by** a reviewer (a model), by reading, and the tester of the libraries (a model), on a cluster.

**How it showed.** With a silent phone, four wagers in Node ended after 30, 60, 90 and 120 s. In Java a hung check held a shared timer's thread for ever, and in Go a call was as unbounded as its context.

**Cause.** A failed check left nothing behind, so each waiting call ran its own. Nothing bounded the wait for a turn.

**Fix.** A failure is a result too, and those that waited for it share it, unless its cause is that its own caller left. A call waits at most 30 s for its turn, and a check has 30 s. Node's calls take `signal` and `timeoutMs`. Java runs the check on another thread, since a read from a socket ignores an interrupt.

**Cost.** Java's check no longer sees its caller's thread-local values. A timer's check never did.

**Test.** The cases about a silent phone, a wait for a turn and a shared failure in `api/session-cases.json`, and `TestACallerThatLeavesFailsNoOther`.
