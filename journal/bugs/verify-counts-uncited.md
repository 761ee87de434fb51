# `verify` counts every verdict under a statement as cited

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** A host replaces the extract under a statement with an export of the same checkpoint. For a server that was never checked, `verify` exits with 0 and reports 12 CONFIRMED as the cited verdicts. They are another subject's. The signed text is untouched.

**Cause,** by reading. `evidence/statement.go` returns the outcomes of all verdicts in the file as `Cited`. Nothing refuses a verdict that is not cited.

**No fix has been tried.** It could refuse such a verdict, or count only those that are cited.

**Test.** `lab/known/verify-counts-uncited.sh` is expected to fail.
