# The disaster's rehearsal counted a verdict as lost that was not

**Found by** CI, once: a verdict from after the recovery was not in the audit read.

**Cause.** The script killed its loops of checks, but not the checks that they had started. One of those got its verdict while the log was being read, or after, and was noted before the comparison.

With checks made half a second slower, and 1.5 s before the comparison, three runs of five failed that way. All seven of their missing verdicts were in a second read.

**Fix.** The loops end by themselves, and the script waits for them before it reads. So every returned verdict is now compared.

Under the same conditions none of 20 runs then lacked a verdict. One of them failed in another way: `recover` met a list that the leader had just replaced, and gave up.

Once that was mended too, the step as CI plays it passed 20 runs of 20, on three cores of a busy machine.
