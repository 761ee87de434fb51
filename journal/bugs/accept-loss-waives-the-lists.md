# Accepting an older backup's lost verdicts also gave up the lists of erasures

**Found by** a reviewer (a model) of [the fix that names such a loss](stale-survivor-needs-no-flag.md).

**How it showed.** Since that fix, every restore of an older backup needs `--accept-loss`. The same flag waived missing lists, and the command then said nothing of them. So erased data could come back, where 0.8.0 had refused until it was given the lists.

**Cause.** One flag stood for two losses, and one of them had become routine.

**Fix.** If the ledger is known to have gone on after the backup, each missing list must be given up with `--without-list NAME`, unless the archive's list was read whole. With `--accept-loss` the command also prints every loss that it accepts.

**Also weighed.** The name could be required for every missing list. But 0.8.0's guide gives `--accept-loss` for a survivor whose peers' lists were lost with their hosts, and scripts that follow it would stop in a disaster.
There nothing shows that the backup lacks an entry, so that case is as it was, and is now printed.

**Cost.** A script that restores an older backup without every list needs the new flag.

**Test.** `TestAcceptingAnOlderBackupsLostVerdictsGivesUpNoListOfErasures`.
