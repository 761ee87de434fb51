# Verdicts swing on a full link

- **Found by** the outside check's drill `rush`, which asks that every second have half the verdicts of the median one. **Open.** It failed 2 runs of 9 on a crowded machine, so CI can fail by chance. The drill is unchanged.
- **Shows:** on a link of about 1 MB/s, seconds have from 240 to 1,100 verdicts. One failed run had 992, 818, 732, 1035, 529, 293, 475, 689, 350, 257 and 307. No verdict is lost or wrong.
- **Cause:** not traced. The highs fit one copy out of the leader and the middle two, so the leader may be changing between [the chain](../chain.md) and branches, with admission cutting after each change.
- **Tried, and not kept:** staying in the chain for 32 s once the link is found full. Three runs passed, but still swung from 247 to 854. Without admission's recovery after a stall, one run passed, which says nothing.
  Twelve runs at once overloaded the machine and all failed, with or without that recovery.
- **Test:** `go run ./lab/promises local --dir DIR --scenario rush`, several times.
