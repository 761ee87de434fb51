# `backup` could succeed though a pack that it needs was missing

**Found by** a reader (a model) who compared the manual with the code.

**Cause.** Beyond 256 archived packs it looked only for a sample of them.

**Fix.** It then also lists the archive's packs.

**Cost.** One request for each thousand packs.

**Test.** `TestOneMissingPackAmongManyIsFound`.
