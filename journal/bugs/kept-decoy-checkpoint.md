# A doctored kept export vouched for any fork

**Found by** an independent tester (a model) of the clients.

**How it showed.** With an older checkpoint added to its first line, an export still verified. Given as `--kept`, it then passed a log that had lost its verdicts.

**Cause.** `--kept` preferred the first line's checkpoint, which `verify` checks only in an extract.

**Fix.** The one parser of lines refuses any member that a file of that kind does not have. We went through every member of the first line, the last line, verdicts, keys and listings,
and refuse three more that nothing checked. That also found [a cut start](cut-start.md). It costs nothing, and no release wrote such a member.

**Test.** `TestAMemberThatNothingChecksIsAFlaw` in `evidence`.
