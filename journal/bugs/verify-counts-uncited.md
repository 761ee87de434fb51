# `verify` counted every verdict under a statement as cited

**Found by** an independent tester (a model) of the clients.

**How it showed.** A host replaced the extract under a statement with an export of the same checkpoint. For a server that was never checked, `verify` exited with 0 and reported 12 CONFIRMED as the cited verdicts. They were another subject's.

**Cause.** It counted the outcomes of all verdicts in the file, and nothing refused one that was not cited.

**Fix.** Such a file is refused. No release has written one.

**Test.** `TestAStatementMustAgreeWithItsEvidence`.
