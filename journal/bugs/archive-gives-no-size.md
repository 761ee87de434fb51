# An object with no stated size crashed its reader

**Found by** a second reader (a model), by reading, and then shown by a test. No real store was seen to answer so.

**How it showed.** The bucket, or a proxy before it, answers HEAD with no `Content-Length`. The program that reads the object panics.

**Cause.** The S3 library gives -1 for that size, and readers make a buffer of it. Small objects were already read so. c14ac5e4 added the archive's list.

**Fix.** Opening such an object fails with that cause. It is not taken for a lost pack.

**Test.** `TestAnObjectWithNoStatedSizeIsNotOpened`.
