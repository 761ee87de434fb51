# An export had another machine's old REJECTED, and read a list again for each

**Found by** a second reader (a model) of [the fix that exports what a statement counts](export-lacks-what-is-counted.md), by reading and in the package's rig. No release had it.

**How it showed.** A server with an interval of a minute was REJECTED and removed. An hour later another machine got its name, a customer's label and an interval of a day. That customer could read the REJECTED, which no statement counts.
And with 30 rejected servers in a list of 1,100 that got a label, one page of the export read 39,090 rows.

**Cause.** The new server's interval was taken for the old one's if it was long enough. Each lookup of an old interval scanned all versions that the index lacked, which include the whole of the last list.

**Fix.** An earlier enrolment's REJECTED is exported only within its own two intervals. The versions that the index lacks are read once for a page, and the names' lookups no longer wait for each other.

**Cost.** Up to two small reads for each such server in a page. Under the same key and position, a customer still gets two of the label's first interval of earlier verdicts, even if the interval was shorter before, because a check that proved nothing can count for that long.

**Test.** `TestALongerIntervalShowsNoRejectionOfAnEarlierMachineThatHasRunOut`, `TestAnExportReadsAListOnceForAllOfItsRejectedServers`.
