# One full disk and one dead follower stopped every read (never released)

- **Found by** a second reader of [vouchers](../attested-commits.md#vouchers), a model.
- **How it showed.** One follower of two has a full disk, and the other dies under load. Reads of verdicts and of the catalog then waited until a majority could write again. The manual promises that they go on.
- **Cause.** The leader had sent the dead follower a voucher. It might have written that entry and applied it, so every read waited for the commit. Only that follower could say otherwise.
- **Fix.** Vouchers are deleted. The reader found no false note, on paper.
- **Cost.** A save takes its second round trip to the nearest majority again: about 10 ms among zones, and about 18 ms of a failover.
- **Rejected.** Giving the wait up after a time lets a follower show a mark that the leader's read has missed, which looks like a lost entry. Vouching only while another follower could complete the majority makes the case rarer, and gains nothing once a zone is lost.
- **Tests.** `TestReadsGoOnBesideAFullDiskWhenTheOtherFollowerDies` failed in 5 runs of 5. The test of a new leader's first save now allows the note's round trip, with the same half of one to spare.
