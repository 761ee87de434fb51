# Stamps were trusted behind tc and segment routing

**Found by** a review of the journal.

**How it showed.** By reading; no short trip was reproduced.

**Cause.** Only kinds of interface were checked.

**Fix.** With an ingress or clsact qdisc, or `seg6_enabled`, the verifier reads the clock. IPsec policy and eBPF without a qdisc need privileges to see, and remain open.

**Cost.** Discs on such hosts are about a quarter larger.

**Test.** Two cases in `.ci/stamps`.
