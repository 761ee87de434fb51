# Going back to 0.4.0 brings back an erased server's enrolments

**Found by** an independent reviewer (a model) of the fixes to backups. **Open.**

**How it shows.** A watched server is erased under 0.5.0, and the operator goes back as the guide says. Its enrolments return, and `status` exits 3 for good.

**Cause.** The lists hold a `redo/erasedserver` entry, which 0.4.0 has no code for.

**Test.** None.
