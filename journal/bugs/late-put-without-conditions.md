# On a store with no conditional puts, a late upload brought erased data back

**Found by** the developer of the backup fixes. **Fixed:** [such a store is now refused](../believing-a-bucket.md). The rest describes the first fix.

**How it showed.** A gateway answers a put with 504, and delivers it after an erasure has been purged. The subject was back until the scrub reached that pack, which can take days.

**Cause.** Such a store applies any put whenever it arrives, and nothing can withdraw one. A new name for each purged pack would not help, as the late put would still store the subject under the old one.

**Fix.** A replica remembers each pack whose put failed or was repeated, also by the S3 library alone. Once a later removal concerns the pack, it purges it again every 5 s, slowing to a hundredth of the put's age, for a day.

**Cost.** A few reads for each such look. The memory does not outlast a restart, after which only the scrub finds it.

**Test.** `TestAPutThatLandsAfterAPurgeIsPurgedAgain`, `TestAPutOfAPackSaysThatItWasRepeated`. `TestAStoreThatIgnoresAConditionIsRefused`.
