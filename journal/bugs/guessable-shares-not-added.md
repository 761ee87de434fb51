# Blank blocks and repeats off the grid were not added up

**Found by** an independent tester (a model), with `data commit`.

**How it showed.** Data that was 4.5% blank and 4.5% an unaligned copy of itself was committed, although the limit is 5%.

**Cause.** The share was the greater of two measures. Blocks show what is blank or repeats on the grid, and phrases what repeats at any offset. Blank blocks have no phrases, so neither measure had both.

**Fix.** Blocks that are blank, or the same as the one before, are counted exactly. The share of repeated phrases applies to the rest, and the two are added.

**Test.** `TestFillerAndRepeatsOffTheGridAddUp`.
