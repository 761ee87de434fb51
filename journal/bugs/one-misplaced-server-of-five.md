# One misplaced server of five was not flagged, and one anchor was doubted

Both were listed as unexplained. Neither showed a fault of the product.

## The server

**Found by** a developer (a model), in each run of `regionlab fleet --share 0.05 --interval 25s --slow 4 --play outage`.

**Cause.** It is the one in Maseru, which claims Johannesburg, 351 km away. No disc leaves its site out, so it is caught only by three rounds in a row that are slower than its neighbours'.
With `--play outage` the coordinators are killed just after its first check, and the run ends two intervals after their return. Three runs on four shared cores, with each misplaced server's state printed:

| Play | Maseru |
|---|---|
| `states` | `slower_than_usual` after three intervals, so 5 of 5 |
| `outage` | `fits_site` two intervals after the return, where the run ends |
| `outage`, with three more intervals | `fits_site` after one and two, `rechecking` after three and four, and `slower_than_usual` after five |

It was never confirmed. Its first two rounds after the return passed for sound. The likely reason is that its five neighbours' readings were slow then too, but that was not measured.
The lab still prints WRONG for that play alone: its check was left as strict as it is.

## The anchor

The outside check once found no anchor in a CONFIRMED, and did not keep the record. It then took the published radius, which is rounded up to a metre, and [that was shown to raise this very alarm](../review-release-checks.md#the-doubted-anchor),
with no fault of the judge in 1.4 million CONFIRMED verdicts. It now works the radius out from the round trip. Without the record, that one alarm's cause cannot be proven.
