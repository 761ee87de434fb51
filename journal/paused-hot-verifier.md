# Why `hot-five` missed more while a verifier was paused

The engineer who wrote this was a model.

**The problem.** In [all three pairs](performance-0.6.0.md#1e3c32d9), the new release missed more checks than 0.5.1 while cpr-1 was paused.

One run on 26 cores, whose verifiers were full at 7,400 of the 11,700 checks a second that were due, showed a collapse. From 0.5 s into the pause, 22 or 23 asks were admitted in each 100 ms, for over a second.
That is the least budget, 75 a second, from each of three coordinators. The rate was back only as the pause ended.

**The cause.** slc-1 was being avoided, and is otherwise mostly a spare. When cpr-1 falls silent, provers call their spares, and no coordinator takes room for those calls.
A coordinator's budget is the verifier's capacity times its own part of all calls, and both are means over 700 ms. Once cpr-1 counts as down, every challenge needs slc-1.
If that turns anyone away just then, each coordinator finds that its own part is nearly nothing, and leaves the rest to others who do the same.
This was inferred from the rate and the code, and not from a trace. `TestAFullSpareThatBecomesNeededIsSoonUsedInFull` plays it, and gave the same 225 a second.

**The fix.** A coordinator starts both means again if it is held to a budget, while the verifier has room and serves under half of its mean. In that test the verifier is then over 70% used within five beats, and not over its capacity after that.

**Not tried.** Taking room on spares would refuse asks for calls that are seldom made. Shorter means would make every budget swing.

**The gain on a cluster is not shown.** Three pairs ran in turn, for 12 s at 8,100 a second with that one pause, on a machine that other work kept 68 to 82% busy.
Of about 40,900 checks around the pause they missed 29,446, 23,724 and 28,516 before, and 25,833, 27,667 and 26,110 after. No cheater passed.
The collapse came in none of the six, so they do not rank the two. Nor is it known that this cause explains the three pairs against 0.5.1, whose losses were far smaller.

## The wait stays missed

Four of the five verifiers serve nearly every check. At about 125 µs an exchange, 18,000 a second take 2.25 of a verifier's three cores, so a slower host fills them. No design for a cheaper exchange was tried here.

[Three later pairs](coordinator-trims.md#answers-are-added-while-a-stream-is-written) on 32 cores gave a p99 of 153 and 158 ms when the host was quiet, and missed 0 and 703 checks around the pause.
