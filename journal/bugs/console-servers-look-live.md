# The list of servers looks live while the ledger is down

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** It stays in full colour, with no warning, for about half a minute.

**Cause.** It is refreshed every 30 s, and the call that watches the coordinator in between does not need the ledger.

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
