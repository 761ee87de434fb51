# An export never advanced at 256 kbit/s

**Found by** an independent tester (a model) of the clients. **Fixed.**

**How it showed.** Every run ended after two minutes with no verdict in the file.

**Cause.** Six pages of 1,000 verdicts shared the link, and a coordinator ends any answer after two minutes. [The earlier fix](export-on-slow-link.md) lifted only the client's limit.

**Fix.** Pages start at 32 verdicts, grow while each takes under 4 s, and shrink when one takes over 20 s.

**Cost.** About 35 more requests at the start of an export. Where a page takes over 4 s, pages stop growing.

**Test.** `TestAnExportOnASlowLinkAsksForSmallPages`, and the tester's script on a cluster.
