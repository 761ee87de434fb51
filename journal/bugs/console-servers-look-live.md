# The list of servers looks live while the ledger is down

**Found by** an independent tester (a model) of the console.

**How it shows.** It stays in full colour, with no warning, for about half a minute.

**Cause.** It is refreshed every 30 s, and the call that watches the coordinator in between does not need the ledger.

**Fix.** That call now also says whether the coordinator has lost the ledger, so every view turns grey within about 7 s.

**Test.** "the list of servers says that the ledger is down" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
