# Behind nginx with one coordinator dead, the other's retry-later became a 502

**Found by** an independent tester (a model) of the clients.

**How it showed.** Half of the asks that the live coordinator refused with a 503 got an HTML page with no `Retry-After`.

**Cause.** nginx goes on after a 503, and reports its last try.

**Fix.** It answers with an `unavailable` problem in place of a 502.

**Cost.** Operators must copy the new file. That problem lacks the live coordinator's own cause, which nginx has dropped by then.

**Test.** `.ci/nginx`.
