# A gate's `near` passed a mocked device and impossible travel

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** Verdicts that were signed `neither`, with `device_flagged` or `impossible_travel`, passed `near` in every language.

**Cause.** `near` is older than those doubts, and looked only at the distance and the zones. The published cases asked for that answer.

**Fix.** Unless the verdict is CONFIRMED, all four gates refuse those two and `device_stale`, but for the doubts that the want lists in `nearDespite`. Each is tested by its facts, so one that is listed hides no other.

**Cost.** A caller that wants the distance alone must list all three.

**Test.** `api/gate-cases.json`, in which five cases now give `not_near`, and five are new.

**Later.** A gate [refuses a CONFIRMED with such a doubt](../doubted-confirmations.md) too.
