# The console shows one tenant's rows under another's name

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** With an admin key, the tenant is changed during a refresh of the verdicts. Back then shows the second tenant's rows under the first one's name, until the next refresh.

**Cause.** All views share one `Session`, whose tenant changes. A refresh makes two calls, and nothing stops the second when its view is left.

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
