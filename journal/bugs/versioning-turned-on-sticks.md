# One failed request left the backup's sweep stuck

**Found by** an independent tester (a model) of stored history.

**How it showed.** Versioning was turned on in a bucket that was in use, and one HEAD failed. An erasure was then never purged, and delete markers piled up.

**Cause.** After any error of the HEAD a plain DELETE followed, which put a marker over the object from before versioning. The store went on listing it, so each sweep added another marker.

**Fix.** A failed HEAD fails the deletion, which is tried again. If it finds no object, the earlier versions are deleted.

**Test.** `TestAFailedLookPutsNoMarkerOverAPieceOfTheBackup`.
