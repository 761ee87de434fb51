# An upload that had timed out undid a purge

**Found by** an independent tester (a model) of the archive.

**How it showed.** It landed after the purge, and put the subject back.

**Cause.** Puts were unconditional.

**Fix.** A pack is put on the condition that the object is as it was. A store that takes no conditions still relies on the scrub.

**Cost.** One more request for each put.

**Test.** `TestAPackIsNeverPutWithoutItsCondition`.
