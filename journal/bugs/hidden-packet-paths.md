# Stamps were trusted behind tc and segment routing

**Found by** a review of the journal.

**How it showed.** By reading; no short trip was reproduced.

**Cause.** Only kinds of interface were checked.

**Fix.** With an ingress or clsact qdisc, or `seg6_enabled`, the verifier reads the clock. IPsec policy and eBPF without a qdisc need privileges to see, as nfqueue does.
So the verifier's unit first runs `inspect-host` as root, which leaves a file in `/run` if it finds one.

**Cost.** Discs on such hosts are about a quarter larger.

**Test.** Three cases in `.ci/stamps`.

## What is left, and why

An eBPF program that is attached by `tcx` has no qdisc, and an IPsec policy has no interface. A verifier has no privilege, and as an ordinary user both `BPF_PROG_QUERY` and a dump of IPsec's policies were refused with `EPERM`.

| Option | Outcome |
|---|---|
| Ask the kernel, with `CAP_NET_ADMIN` | Built as a separate step before the start, so that the verifier has no privilege. It misses what is added later, and a kernel module. |
| Look for IPsec's ciphers in `/proc/crypto` | Not built. The kernel that was at hand has no ESP, so neither the bug nor the cure could be tried. |
| Never believe a stamp over UDP | Built, by clearing every stamp in `receiveOn`, and undone. It is sound, but a fifth to three quarters of the honest provers who can be confirmed no longer are, on every host. |

That build and 8480b1d5 took turns three times, on a fresh machine with 32 cores. These are the shares of provable honest checks that were confirmed.

| Scenario | With stamps | With the clock |
|---|---|---|
| `daily --seconds 12` | 98.0, 97.8, 97.9% | 79.9, 77.7, 77.4% |
| `gameday --scale 0.2 --seconds 20` | 98.5, 98.8, 98.9% | 76.0, 77.1, 65.7% |
| `hot-five --seconds 23` | 83.1, 94.1, 93.9% | 28.9, 29.8, 25.5% |

The verifier's own queue then decides the verdict, which the brief rules out. That is a worse bug than the one that it cures.

So one that is added while a verifier runs goes unnoticed until its next start. Each needs the root of the verifier's host to have installed code that joins strangers' packets, which makes that verifier a liar, and the default rule survives one of those, but not a whole fleet that is set up so.
No trip has been seen timed short in this way.
