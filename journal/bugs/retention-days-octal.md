# `--retention-days 030` meant 24 days

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** Verdicts 26 days old were deleted.

**Cause.** pflag takes a leading zero for octal.

**Fix.** Every integer flag is read in decimal.

**Cost.** `0x10` is refused.

**Test.** `TestNumbersInFlagsAreDecimal`.
