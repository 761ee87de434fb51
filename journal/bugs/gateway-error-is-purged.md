# A gateway's error page counted as a purge

**Found by** an independent tester (a model) of the archive.

**How it showed.** A 404 to a deletion, or a 501 to a listing, left versions with the subject.

**Cause.** Both were taken for success.

**Fix.** Versions are listed again after a deletion. A 501 is an error once the store has named a version.

**Cost.** One more listing for each pack that is purged.

**Test.** `TestAPurgeBelievesOnlyTheListing`, `TestAnAnswerThatStallsOrMisleadsIsAnError`.
