# The year 1 was read as no date

**Found by** the tester of verdicts' claims (a model), on a cluster.

**How it showed.** A position with the date that .NET and Go write for none was `near`. A key with that expiry never expired.

**Cause.** Once decoded, it is the zero value, which also stands for a member that was left out.

**Fix.** The decoder of every request refuses it for each date that may be left out. `check --measured-at` keeps the two apart as other flags do.

**Cost.** A caller that sent it for none must leave the member out.

**Test.** `TestADateThatWasNeverSetDoesNotPassForNone`.
