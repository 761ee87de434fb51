# The chart's coordinator cannot listen on port 443

**Found by** a tester (a model) who tried faults that other systems' users report.

**How it shows.** With the chart's user and no capabilities, it exits with `bind: permission denied`. No pod was run.

**Cause.** Some container runtimes keep ports below 1024 for root.

**Open.** Setting `net.ipv4.ip_unprivileged_port_start` on such a pod made the tester's script pass, but has not been tried on an API server.

**Test.** `TestKnownTheChartCannotServePort443`, which is expected to fail.
