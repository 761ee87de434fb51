# The last check of 0.7.0

A tester (a model) who wrote none of the code recorded clients under load and faults at 53587aa9, on six cores of a busy machine. The product changed [once more](bugs/ruling-dies-with-its-signer.md) after that.
**It found no lost verdict and no wrong answer.**

| Run | Replicas | Verdicts | Faults |
|---|---|---|---|
| Every kind of request | 3, with an archive | 8,940 | 237 of replicas, coordinators, verifiers and the bucket |
| The same | 5 | 8,490 | 278 |
| The same | 5, with an archive | 6,624 | 201 |
| The same, with full disks, twice | 3 | 5,575 | 80 |
| The ledger alone: power cuts, lost disks, forces and a restore | 3, with an archive | 7,367 | 24, and cuts |
| The same, with rollbacks and wrong clocks | 5, with an archive | 4,210 | 58, and cuts |
| The same, with erasures, rollbacks and restores | 3 | 4,888 | 54, and cuts |
| Thin links, twice | 3 | 65,131 | 48, and cuts |

The checker noticed all 21 ways in which one record was spoilt on purpose. Four of its flags were its own errors, for zones that were rightly refused.
These runs did not check watched servers, upgrades, `recover`, retention, spares, nodes that run twice, or verifiers' clocks. The drills and [the earlier scripts](testers-scripts.md) have those.

## Not explained

- [The archive's backup stood at a gap](bugs/backup-gap-under-faults.md) for about 100 s.
- One coordinator of three gave retry-later for 30 s after a thin link was mended. In eight aimed tries the longest was 5.8 s.
- With two disks full, no look-up succeeded for 6 s, in 1 case of 12. Nine more cases held.
- One `backup` ended with a bare 500 while the bucket was failing, and one export ran for over 60 s.

Five stalls were restarts beside an absent replica, which is [known](bugs/restart-needs-running-coordinators.md).
