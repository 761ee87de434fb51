# An extract timed out on a very slow link

**Found by** a reviewer (a model) of the fixes to exports, by reading.

**How it showed.** In a test it asked for 1,000 verdicts at once, however long that took. A coordinator ends any answer after two minutes.

**Cause.** Only [full exports](export-on-slower-link.md) adapted their pages.

**Fix.** Extracts, tables and reports size their pages by the same rule.

**Cost.** About 12 more requests at the start.

**Test.** `TestAnExtractOnASlowLinkAsksForSmallPages`.
