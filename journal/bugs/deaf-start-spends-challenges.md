# A coordinator that starts and hears no verifier spends honest challenges

**Found by** an independent tester (a model) of the core. **Open.**

**How it shows.** A coordinator restarts while it cannot reach the verifiers, and its peer hears all five. It signs INCONCLUSIVE for five good reports, where `unavailable` is promised. This happens just after its start, and again while it cannot reach its peer. Nothing is wrongly confirmed.

**Cause,** by reading. With no verifier ever heard, `present < crowd` in the roster ends the first grace period after a second, and it is ready. Only `Reach.Better` then stops the verdict, and that is empty before the first comparison and 3 s after a peer's last answer.

**No fix has been tried.** The first grace period could count the expected verifiers, not those present.

**Test.** `lab/known/deaf-start-spends-challenges.sh` is expected to fail.
