# `--where` missed a name whose accent was a character of its own

**Found by** an independent reviewer (a model) of the fixes to borders.

**How it showed.** `name=Québec` matched nothing, and the refusal listed a value that looked the same. If a file had both spellings, some of the region's parts were left out with no word.

**Cause.** Names were compared byte by byte, and Unicode has two ways to write `é`.

**Fix.** Properties, layers and what is asked for are compared in Unicode's composed form (NFC). That costs nothing.

**Test.** `TestAnAccentMatchesHoweverItIsWritten`.
