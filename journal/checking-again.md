# A cheater who checks again

The guide's shares of cheaters refused were for one check. A tester (a model) found that a link which passed 11 of 60 plain checks had 99 of 100 wagers taken through a `Session`,
and that [jitter hid a proxy's gap](bugs/jitter-hides-a-proxy.md). A refused wager checks again, so whatever varies between checks is the cheater's to choose.
There are two cures: remember refusals, or leave nothing to choose. We began by designing the first, and built the second.

## The gap

`lab/repro/newcomer/checking-again-clears-a-gap.sh` has Chromium make 48 wagers through a session, in four visits, with a limit of 8 ms. The line takes 12 ms and up to 16 more, and the SOCKS proxy is 10 ms away.
It ran on three cores of a crowded machine. These are all its runs. The first of 0.8.0's, and that of the second row, had a limit of 10,000, and were counted at 8.

| Verifier | Taken through the proxy, patient | Plain | Honest refused, patient | Plain |
|---|---|---|---|---|
| 0.8.0 | 26, 36 | 3, 0 | 0, 0 | 14, 4 |
| TCP is timed with every probe | 0 | 0 | 6 | 34 |
| **And a gap over 5 ms buys more probes** | 0, 0 | 0, 0 | 2, 0 | 11, 16 |

With up to 6 ms of jitter, 0.8.0 took 7 of 24 patient wagers through the proxy, and the last row none. Neither refused any of 48 honest ones.

The proxy's least gap was 2.9 ms in 0.8.0, and is 10.5 in the last row's 192 checks. So the error now has one sign, and trying again cannot take the gap under the proxy's distance.
The honest pay for that: their median patient gap grew from 3.7 ms to between 4.7 and 5.0. A limit of 10 would have refused 4 of the last row's 192 honest checks, and still every one through the proxy.

| Option | Outcome |
|---|---|
| Stop dropping bare acknowledgements | The tester tried it: 11 and 9 of 32 were taken. A kernel that expects a reply sends none |
| Pad each probe to two full segments | Not built. It adds 3 KB to each probe on a slow line |
| **Send a probe's first byte by itself** | Chosen. Linux acknowledges two small segments once they are read. RFC 1122 asks for that only of full ones, and no other system was tried. It needs no new format or rule |
| Compare the second fastest of TCP with the second fastest of the key | Not built. It would be fairer to the honest, but its error has both signs, which is what a cheater who tries again uses |
| Put the ask's limit in the pass, in place of 5 ms | Not built. The pass has no room |
| Remember a refusal: each later check moves the gap only a quarter of the way to its own | Replayed on the gaps above, and not built. On 0.8.0's second run it still took 27 of the 36. On the last row's it had nothing to stop, and refused 50 of 96 honest plain checks in place of 27 |

A memory has a second fault. A prover can read its own reports, and leave a check unfinished if they are bad. Then no verdict is there to remember.

We had guessed that the honest would lose nothing by the first step. But TCP's least is of the connection's whole life, and now has more samples. And on this line an answer queues behind the acknowledgement before it.

## The distance

`go test ./lab/study/picking -run - -bench CheckingAgain -benchtime 1x` draws 5,600 honest bettors and 2,800 VPN users in 14 states, on the lab's links, and checks each again and again with the real picker and judge.
A cheater is refused if all of 100 checks are, and an honest bettor if all of three. It is a model: it has no cluster, no session and no loss, and weighs the states alike.
For single checks the lab refused 21, 79 and 100% on cable, and 11, 41 and 88% on 5G. With patience it refused 20, 85 and 100%, and 10, 49 and 94%. So the model refuses up to 11 points more.

| Link | Checks | Limit, km | Honest refused | VPN, to 150 km | To 700 | To 1,500 |
|---|---|---|---|---|---|---|
| Cable | One, plain | 2,310 | 2.0% | 29% | 88% | 100% |
| | Again, plain | 2,310 | 0.6% | 7% | 63% | 100% |
| | Again, patient, as a session's timer makes them | 2,310 | 0.0% | 3% | 45% | 100% |
| | One, patient | 1,744 | 2.0% | 29% | 90% | 100% |
| | **Again, patient** | 1,744 | 1.3% | 18% | 84% | 100% |
| | The same, with refusals remembered | 1,744 | 1.8% | 23% | 89% | 100% |
| | Again, at the limit that refuses 2% | 1,688 | 2.0% | 22% | 87% | 100% |
| | The same, with refusals remembered | 1,728 | 2.0% | 24% | 90% | 100% |
| 5G | One, plain | 5,204 | 2.0% | 12% | 45% | 90% |
| | Again, plain | 5,204 | 0.2% | 1% | 10% | 65% |
| | Again, patient | 5,204 | 0.0% | 0% | 2% | 37% |
| | One, patient | 3,704 | 2.0% | 21% | 60% | 97% |
| | **Again, patient** | 3,704 | 1.3% | 9% | 44% | 94% |
| | The same, with refusals remembered | 3,704 | 1.8% | 17% | 55% | 97% |
| | Again, at the limit that refuses 2% | 3,574 | 2.0% | 13% | 52% | 96% |
| | The same, with refusals remembered | 3,669 | 2.0% | 19% | 56% | 97% |

Most of the loss comes from a limit that was chosen with plain checks, and is met with patient ones. A patient check has little jitter left to choose from. So the guide now has limits taken from a patient trial.

At the same cost to the honest, a memory refuses at most 6 points more, and a cheater who leaves bad checks unfinished escapes it. It would also sign `too_far` of a check that proves the key near enough.
It was not built, and [what is left](bugs/lucky-check-clears-too-far.md) is a known issue.
