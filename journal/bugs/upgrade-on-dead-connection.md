# A Node call failed if its stream began on a kept connection that had died

**Found by** an independent tester (a model) of the clients, by reading.

**How it showed.** In a test, the upgrade took an idle connection that the other end had dropped. The call failed with no second try, which a plain request gets.

**Cause.** Only a stream that had opened counted as a connection that broke.

**Fix.** So does one whose upgrade used a kept connection. The idle ones are dropped, and the call is repeated once. That costs nothing.

**Test.** "an upgrade on a kept connection that has died may be tried again" in `sdk/typescript/test/stream.test.ts`.
