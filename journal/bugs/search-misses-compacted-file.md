# The tests' search of a folder missed a file that was being compacted

**Found by** CI, where `TestAPurgeTakesAReplacedValueOutOfTheIndexsFiles` failed in its set-up. It failed 3 of 3,000 runs on crowded cores. The product is not affected.

**Wrong guess.** That Pebble had already compacted the old value away. With a pause of 50 ms, the compaction always came first, and the test passed 50 of 50: the new file has the value too.

**Cause.** `packtest.AddFolder` listed a folder, and skipped any file that had gone when it came to read it. A compaction between the two moved the value to a file that was not listed.
Every test that requires erased data to be gone could have passed wrongly in the same way.

**Fix.** It lists the folder again if a file has gone. With 5 ms between the listing and the reads, the test failed 266 of 300 runs before, and 0 of 300 after.
