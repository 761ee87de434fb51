# A label that was wrapped in its cell was split

**Found by** an independent tester (a model) of the clients and files.

**How it showed.** `Acme Bank` with a line break became two labels, and the server was on Acme's statement. A filled column with no heading was dropped in silence.

**Cause.** A line break was taken for a separator, though a space was refused as ambiguous.

**Fix.** It is refused as a space is, and such a column is named among the ignored.

**Cost.** A list of labels on several lines needs a `;` between them.

**Test.** `TestACustomersNameIsNeverSplitIntoLabels` and `TestASheetLosesNoRowOrColumnInSilence`.
