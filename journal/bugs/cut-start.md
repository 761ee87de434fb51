# The first verdicts of an export could be cut off unseen

**Found by** the developer (a model), in going through the members of an export. It was shown by a test of the library, and not on a cluster.

**How it showed.** On a ledger that had been restored, whoever held an export could drop its first verdicts, and give the start the chain of the last one dropped.
`verify` passed it, and only said that there had been a restore. It took a file that starts at expired verdicts, or a part of the log relabelled as version 1.

**Cause.** Any number from 10^15 on may follow any lower one, as after a restore. In those two kinds of file, nothing tied the start's number to its chain.

**Fix.** If the numbers jump at the start, the start must be the head's last expired verdict, or the first verdict must have expired too. Without a tree or an expiry, such a file fails.

**Cost.** A true version 1 export that starts just before a restore no longer verifies, since it cannot be told from a forged one. Export it again.

**Test.** `TestTheFirstVerdictsCannotBeCutOffAndCalledARestore` in `evidence`.
