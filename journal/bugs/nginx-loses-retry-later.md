# Behind nginx, a silent coordinator turned retry-later into a page of HTML

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** One coordinator was frozen while the other answered 503. Half of the plain requests got a 504 with no code.

**Cause.** The packaged configuration mapped a last try that was refused, but not one that timed out.

**Fix.** It maps both.

**Cost.** None.

**Test.** `.ci/nginx`.
