# A few seconds were signed as 90% of a month

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A server that had the label for 9 s of 30 days had "SHARE OF THE PERIOD 90.06%", and one with 10 s "had the label throughout".

**Cause.** The text counted from the label's first use, and called that the period.

**Fix.** The share is of the whole period. "Throughout" is said only if the record begins with the period, and otherwise the sentence names its start.

**Cost.** None. The token's facts are unchanged.

**Test.** `TestAShareOfThePeriodIncludesTheTimeBeforeTheLabelWasUsed`.
