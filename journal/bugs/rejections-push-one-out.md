# Rejections under other borders ended the time that one was signed for

**Found by** a second reader (a model) of the mended statements, on the author's hint.

**How it showed.** A server was REJECTED at an interval of 10 minutes. Its host had it rejected under five other borders, and put the first back. The rest of the 20 minutes was signed as `silent`. With four other borders it was `outside`.

**Cause.** A server kept the rejections of its latest five borders, whether or not an older one still counted.

**Fix.** It also keeps the first five that still count, and a second REJECTED under a border takes the first one's place in that order. So nothing that a host does after a REJECTED shortens it.

**Still open.** A REJECTED is pushed out as before if five under other borders already counted when it came, and five more follow. Each is still listed as an incident. Keeping all would let one tenant fill the worker's memory, since it can draw about a million borders. Counting a rejection that was pushed out under every border would sign time as outside that no verdict proves.

**Cost.** A server keeps up to ten rejections in place of five. The format is the same, and 0.8.0 cuts the list to five at the next REJECTED that it counts.

**Test.** `TestLaterRejectionsUnderOtherBordersDoNotShortenOne`, and `lab/repro/customers/rejections-push-one-out.sh`. `TestKnownARejectionIsPushedOutIfFiveOthersCountedBeforeIt` shows what is left.
