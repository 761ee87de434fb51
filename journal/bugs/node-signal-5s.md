# A Node call with a signal still ended after 5 s

**Found by** an independent tester (a model) of the clients.

**How it showed.** A submission with a signal of 25 s got `TimeoutError` after 5 s.

**Cause.** The default time applied with a signal too, against the docs.

**Fix.** A signal takes the place of the default time. A `timeoutMs` of the call or the client still holds. As in Go, a submission is then repeated for 30 s at most.

**Cost.** A caller whose signal has no deadline can wait longer than before.

**Test.** "a signal takes the place of the default time", in `client.test.ts`.
