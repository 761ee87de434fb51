# An attempt to cheat with carried answers

Carrying changes what a report means, so a tester (a model) who wrote none of it tried for a false verdict or figure. It also tried patience, the gap and a statement's witnesses. It got none.

## Played

| Trial | Result |
|---|---|
| 300 checks on a real cluster built with `alwayscarry`, from Chicago through a proxy in Denver. The proxy answered some or all probes at once: with a blank signature, an old one, a point of small order or another key's. The prover then signed the nonces properly, relabelled the status, replayed an honest check of the same key, grafted that one's signature and path, or flipped a bit. Some asks were patient, or had a device or a limit on the gap | All were INCONCLUSIVE and `neither`. No disc was shorter than the distance, and every `within` held Chicago. All 25 honest checks were CONFIRMED by rule 6 |
| `verify` of 65 of those verdicts, and of 40 that a cluster of 0.7.0 gave with devices and travel | Both pass. 0.7.0's `verify` refuses the first, at the unknown member `doubts` |
| `cheaters` and `copies-and-liars` with `alwayscarry`, for 20 s at a fiftieth of their rate, slowed ten times, on two cores | All four promises held for 1,797 verdicts, of which 94% and 99% carried answers. The cores were starved, so many honest checks were missed |
| The rewritten `decision.Of` against the earlier one, on five million random findings | No difference, so old decisions still verify |
| `Batch.All` against single checks, on every edge case of small and mixed order | No difference. It had no test of its own, and now has |
| The fuzzers of records and of packs' outlines, for 35 s | Nothing |

## Only read

Second looks, spares, the survey, proofs of data, watched servers, redactions, the gates in TypeScript, Java and Python, and a cluster with both releases. No browser was played.

## Found

- [A host that always submitted late was never flagged](bugs/late-host-misses-no-slot.md).
- [A forged report made a tenant's client avoid its coordinators](bugs/forged-report-sheds-coordinators.md).
- [An unchecked report could be used to amplify a flood](bugs/carried-report-amplifies.md).

## Left as it is

- A lying verifier can void the other carried reports of a check by signing a bad answer. The evidence cannot tell that from a cheating prover, and surveys never carry, so nothing finds such a liar.
- A gate of 0.7.0 overlooks the doubt `tcp_gap`. The docs say to upgrade gates first.
- A gate cannot refuse a verdict for having been patient. Its bound is true, but tighter than those from which a limit may have been chosen.
