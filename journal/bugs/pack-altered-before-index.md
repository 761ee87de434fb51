# A pack that is redacted before it is indexed hides a verdict from searches

**Found by** the index's author (a model), by reading.

**Open.** A pack's name does not show which verdicts are redacted, and a redaction does not keep its subject. So a search, and a signed extract, lacks the verdict with no error.

**Considered.** To refuse a redaction whose time and key match no erasure. A forger can copy those of a real one, and a rehearsal would refuse every pack that the real ledger purged later.
A sound fix makes the index from the replica's own file, before that is given up.

**Test.** `TestKnownASearchNoticesAPackThatWasRedactedBeforeItWasIndexed`.
