# Look-ups on a full link got a quarter of their share (never released)

- **Found by** `TestAFloodOfSlowLookUpsGetsAsManyAnswersAsThereIsRoomFor`, in 59 runs of 60, once the chain and [vouchers](vouchers-stop-reads.md) were both deleted. It had 3 answers a second, where it asks for over 7.
- **Cause.** A look-up took one of four places, and then waited in it until a majority had noted the ledger's latest commit. On a full link that wait is long, and the places stood idle.
- **Fix.** It waits for the note of what it has found, and only then takes a place. That gives about 8 a second, as with vouchers.
- **A second fix.** That still gave 6.6 in one run of 24. With two copies on the link, confirming a read takes up to 1.1 s, and a caller who had waited so long was taken for the newest. Callers now stand in line by their arrival, and two replies wait for the link in place of four.
  In 128 runs the least was 7.4 and the median 8.5. The test is unchanged. The chain had about 10.
- **Tried.** Looking the verdict up before the read is confirmed, so that the two waits overlap, gave 8.4 in place of 8.2.
