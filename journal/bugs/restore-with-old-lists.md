# A restore that is given only old copies of the lists undoes later erasures

**Found by** a developer (a model), who wrote it into the manual. **Open. No fix is possible.**

**How it shows.** A subject is erased after the backup and after the lists were copied. A restore from those copies brings it back, with no warning.

**Why it stays.** The restore reads the same bytes whether or not there was a later erasure. Any replica that returns with a newer list passes it on. If none does, no record of the erasure exists.

**Test.** `lab/known/restore-with-old-lists.sh` is expected to fail.
