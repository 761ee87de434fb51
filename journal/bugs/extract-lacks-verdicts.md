# `verify` passed an extract that lacked verdicts

**Found by** a second reader (a model), and shown on a cluster by a tester (a model).

**Cause.** Whoever took a verdict out could take the manifest out too. The file then looked like one of 0.5.1, which passed unless `--complete` was given.

**Fix.** An extract needs its manifest by default, and must reach the end of its period. `--allow-incomplete` checks only the verdicts that it has.

**Cost.** Extracts from cluster version 1, and those of named challenges, need that flag.

**Test.** `TestAnExtractCannotBePassedOffAsAnEarlierReleases`, with a planted bug.

**An extract with no `--to`** passed if its maker gave it an old checkpoint. The manifest now has the time at which the search began, and `verify` refuses one that ends over a minute before that.
One that was really made earlier, or by 0.6.0, cannot be told offline from an honest one, so the auditor says with `--until` how far it must reach. `TestAnExtractThatItsMakerEndedEarlyFails` shows both.
Nothing in a file can show that no later one exists, and to compare it with the reader's clock would fail every honest file once it is old. `TestKnownAnExtractThatWasMadeEarlierPassesWithoutUntil` is expected to fail.

That part has no fix. The file that a maker prepared last week is, byte for byte, the honest answer to a request of last week, and `verify` has only the file and its flags.
Its own clock does not help, since an honest file must still pass years later. To require `--until` would only move the same trust to a flag, and stop every script that follows the manual of 0.6.0.
`verify` prints when the extract ends.

That at first refused an honest extract if the ledger's clock leapt between its checkpoint and its search, which the drill `clocks` found. The maker now takes a new checkpoint then: `TestAnExtractVerifiesThoughTheLedgersClockLeaptAsItBegan`.
