# The dashboard doubled a p99, and showed no miss through an outage

**Found by** a tester who played an operator, a model, with a real Prometheus.

**How it showed.** No submission took over 73 ms, yet the p99 read 127 ms and the alert for 100 ms went pending. With every coordinator down, 30 of 90 checks failed, and the error budget read 0 in a million.

**Cause.** The histogram had no edge between 64 and 128 ms. Only coordinators count checks, so one that reaches none is in neither sum.

**Fix.** Each doubling has eight buckets, and 100 ms is an edge. With a slowest submission of 76 ms the p99 now reads 78.
A rule adds up the seconds in which no coordinator was ready or Prometheus was away. While the hour has any, the share of all checks reads "unknown", beside the share of those that were counted.
An outage of a few seconds can fit between two scrapes, so a restart of every coordinator within 20 s counts too. A fast roll is then unknown as well.

**Considered.** To count those seconds as missed at the earlier rate, which is a guess. Native histograms, which need a newer Prometheus and a setting. An outside prober is the real cure: it would also see a dead load balancer.

**Cost.** 77 buckets for each coordinator, where there were 13.

**Test.** `TestAWaitIsShownToWithinAnEighth`, `.ci/alerts-test.yml` and `.ci/monitoring`.
