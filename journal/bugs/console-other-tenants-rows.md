# The console shows one tenant's rows under another's name

**Found by** an independent tester (a model) of the console.

**How it shows.** With an admin key, the tenant is changed during a refresh of the verdicts. Back then shows the second tenant's rows under the first one's name, until the next refresh.

**Cause.** All views share one `Session`, whose tenant changes. A refresh makes two calls, and nothing stops the second when its view is left.

**Fix.** Each view has its own session, whose tenant never changes and whose calls end when the view is left. No view is kept for Back.

**Test.** "after a change of tenant during a refresh" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
