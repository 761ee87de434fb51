# An installed verifier lost browsers' stamps with no word

**Found by** the tester of timing, and a reviewer of assumptions, both models.

**How it showed.** With the unit's capabilities, 113 of 118 round trips of a prover that acknowledges at once were timed by the clock, and 1,500 of Chromium's 4,364. As root none were. No trip was short.

**Cause.** Newer kernels keep TCP socket filters to `CAP_NET_ADMIN`. The refusal was dropped, and `status` followed only stamps over UDP.

**Fix.** A verifier tries the filter at its start, and logs a refusal. `status` then names it once most of its browsers' trips have no stamp. The manual says that figures for browsers were measured with the filter.

**What is left.** The stamps are still lost. Granting the capability would let a process that faces strangers reconfigure its host's network, so that is the operator's choice.

**Test.** `TestBrowsersThatLoseTheirStampsToARefusedFilterAreToldOf` in `internal/verifier`.

What is left has `TestKnownWithoutNetAdminASystemThatAcknowledgesAtOnceGetsNoStamp`, which is expected to fail on such a kernel.
