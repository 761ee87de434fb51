# `status` passes while a firewall blocks only provers

**Found by** a developer (a model), by reading. It is **open**.

**How it shows.** Coordinators reach every verifier, and provers reach none. Every check is `too_few_verifiers`, and `status` exits with 0.

**Cause.** `status` tests the verifiers from the coordinators, whose addresses the firewall admits.

**Why it has no fix.** The service sees only challenges for which no hello came. It sees the same when provers are behind a firewall of their own, or choose to send nothing.
If that failed `status`, the users of one tenant could stop a rolling restart, which waits for it. A test from other verifiers helps only until the firewall admits the service's own addresses, as such a firewall usually does.
Only a check from outside shows the fault. The alert on the confirmed share finds it where there is enough traffic.

**Test.** `TestKnownStatusPassesWhileOnlyProversAreBlocked`, which is expected to fail.

So is `TestKnownStatusPassesWithAProxyInFrontOfMostVerifiers`. A coordinator takes the address that most verifiers see for its own, as it must behind a NAT.
