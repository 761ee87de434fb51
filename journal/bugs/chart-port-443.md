# The chart's coordinator could not listen on port 443

**Found by** a tester (a model) who tried faults that other systems' users report.

**How it showed.** With the chart's user and no capabilities, it exited with `bind: permission denied`. No pod was run.

**Cause.** Some container runtimes keep ports below 1024 for root.

**Fix.** A pod whose `address` has such a port sets `net.ipv4.ip_unprivileged_port_start`.

**Cost.** None for other plans.

**Test.** `.ci/chart` has a real API server admit such a pod under the restricted standard.
