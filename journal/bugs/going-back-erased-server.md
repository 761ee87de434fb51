# Going back to 0.4.0 brings back an erased server's enrolments

**Found by** an independent reviewer (a model) of the fixes to backups.

**How it shows.** A watched server is erased under 0.5.0, and the operator goes back as the guide says. Its enrolments return, and `status` exits 3 for good.

**Cause.** The lists hold a `redo/erasedserver` entry, which 0.4.0 has no code for.

**Why it stays.** Only 0.4.0's code runs then, and that erases enrolments only when it is given the server's name. The lists are kept for ever, so they must not have it.
The entry could be listed under a name that 0.4.0 clears, but `status` would then be silent about enrolments that are back. The upgrade guide says to repeat the erasure.

**Closed** in 0.6.0, which neither runs beside 0.4.0 nor goes back to it. [From 0.5.1 on](../cluster-version.md), going back is a rolling restart.
