# A repeated `stray-packs --delete` left a version

**Found by** an independent tester (a model) of backups.

**How it showed.** After one error, a pack stayed as an earlier version that no command listed.

**Cause.** Strays were looked for only among current objects.

**Fix.** They are looked for among versions, and a deletion ends with a listing.

**Cost.** One more listing for each deletion.

**Test.** `TestAPurgeReachesPacksThatOnlyAnotherWindowMade`.
