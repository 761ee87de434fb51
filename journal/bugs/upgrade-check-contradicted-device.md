# The upgrade's check of the old library passed only by chance (the test's fault)

- **Found by** CI. The step `upgrade` failed once, after it had passed twice. The example of 0.8.0 got no `confirmed` in a minute, right after `upgrade finish`. The script had hidden what it printed.
- **Wrong guesses:** that a new rule on clocks, stalls or version 5 kept verifiers out. The coordinators' last word on v5 was "verifier is down", but v5 had been started again.
- **Cause:** the example's device says Denver, and the rehearsal's verifiers are listed 90 km from there. On loopback their discs have radii of 15 to 80 km, so the right answer is `neither: device_contradicted`.
  The script repeated the example until all round trips but one happened to take over 0.8 ms. So it passed on busy cores, and failed on quiet ones.
- **The product is right, and has not changed here.** Of 300 runs of the example, 7 were confirmed by a cluster of 0.8.0, and 9 by one of this release. All the others were contradicted.
- **Fix:** the script builds the example with its device among the verifiers. Then 300 of 300 were confirmed. It must still print `confirmed`, within the same minute.
- **Also:** `.ci/upgrade` and `.ci/cells` now end with the last attempt's output, after the logs. A failed `audit export` no longer goes unnoticed in `.ci/upgrade`.
