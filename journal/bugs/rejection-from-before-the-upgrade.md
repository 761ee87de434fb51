# A REJECTED that 0.7.0 had prolonged was signed under the new rules

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** Under 0.7.0 a server was REJECTED at an interval of 5 s, and then given 24 h. The day after the upgrade, which is not marked `counted_earlier`, was signed as outside.

**Cause.** 0.7.0 lengthened a rejection with each longer interval. Later releases work the interval out from that length.

**Fix.** When the last day under earlier rules ends, each rejection that would outlast it, and whose server has been edited since, is cut to the interval of the version that was in force at its time. Signing no time for such rejections would have hidden true ones, and a stored rejection does not say which release made it.

**Cost.** One read of at most two days' edits, once for each tenant with such a server. If 0.8.0 ended that day, it has begun to sign the wrong time, and that runs out within 48 hours of the REJECTED.

**Test.** `TestARejectionThatAnEarlierReleaseProlongedCountsByItsOwnInterval`, and `lab/repro/customers/rejection-from-before-the-upgrade.sh`, which upgrades a stopped cluster. `TestKnownAProlongedRejectionCountsIfAnEarlierReleaseEndedItsDay` shows what is left. Cutting at every start would not do: a stored rejection does not say whether 0.7.0 prolonged it, or an earlier REJECTED rightly did.
