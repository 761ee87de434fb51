# A pack that is redacted before it is indexed hid a verdict from searches

**Found by** the index's author (a model), by reading.

**Cause.** A pack's name does not show which verdicts are redacted, and a redaction does not keep its subject. So a search, and a signed extract, lacks the verdict with no error.

**Considered.** To refuse a redaction whose time and key match no erasure. A forger can copy those of a real one, and a rehearsal would refuse every pack that the real ledger purged later.

**Fix.** From cluster version 4 on, [a pack's name covers a commitment to each subject](../provable-redactions.md). Older packs keep their names, and so cannot gain one.

**Test.** `TestASearchNoticesAPackThatWasRedactedBeforeItWasIndexed`.
`TestKnownASearchMissesThatAnOlderPackWasRedactedBeforeItWasIndexed` shows what is left.
