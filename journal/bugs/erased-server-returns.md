# A restore brought back an erased server's enrolments

**Found by** a reader of the manual, which admitted it.

**How it showed.** The operator had to repeat the erasure.

**Cause.** Only the erasure of verdicts was listed.

**Fix.** The list says that the erasure took a server. A coordinator finds it by the hash of its name, and erases it again.

**Cost.** `audit changes` shows a second erasure.

**Test.** `TestAnErasedServerStaysErasedAfterARestore`.
