# A comma or a vertical tab split a customer's name into labels

**Found by** an independent tester (a model) of the clients.

**How it showed.** A server of `Acme,Inc` was on Acme's statement.

**Cause.** The test for an ambiguous cell knew fewer separators than the code that split it.

**Fix.** Only `;` separates labels, and a part with several words is refused.

**Cost.** A sheet that separates labels by commas is refused, with the cell to write instead.

**Test.** `TestACustomersNameIsNeverSplitIntoLabels`.
