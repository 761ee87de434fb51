# A statement that was made during an erasure failed `verify`

**Found by** an independent tester (a model) of the clients. An earlier one had seen the same race with retention.

**How it showed.** With statements made back to back, about half of the erasures spoiled one, and the command exited with 0. Under retention it failed with `not_found`.

**Cause.** The cited verdicts are fetched after the statement is signed, and a redacted one was taken without complaint.

**Fix.** `WriteStatement` writes nothing until it has every cited verdict whole, and asks for a new statement if one has gone, up to ten times.

**Cost.** It parses the extract once more.

**Test.** `TestAStatementIsMadeAgainIfAVerdictThatItCitesGoesMeanwhile`. With the tester's script on a cluster, all 31 statements verified.
