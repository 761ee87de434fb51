# Stamps were trusted behind tc and segment routing

**Found by** a review of the journal.

**How it showed.** By reading; no short trip was reproduced.

**Cause.** Only kinds of interface were checked.

**Fix.** With an ingress or clsact qdisc, or `seg6_enabled`, the verifier reads the clock. IPsec policy and eBPF without a qdisc need privileges to see, as nfqueue does.
So a unit of its own runs `inspect-host --watch` as root, which looks every second, and keeps a file in `/run` while it finds one or cannot tell. The verifier looks for that file, and at `seg6_enabled`, four times a second.
The first fix looked only before each start, and took a failed look for a clean host. The second took a missing file for one: [a clean note](../clean-hosts.md) has superseded that.

**Cost.** Discs on such hosts are about a quarter larger.

**Test.** Five cases in `.ci/stamps`. The units themselves were not run, since no systemd was at hand.

## What is left, and why

An eBPF program that is attached by `tcx` has no qdisc, and an IPsec policy has no interface. A verifier has no privilege, and as an ordinary user both `BPF_PROG_QUERY` and a dump of IPsec's policies were refused with `EPERM`.

| Option | Outcome |
|---|---|
| Ask the kernel, with `CAP_NET_ADMIN` | Built as a separate process, so that the verifier has no privilege. It misses a kernel module. |
| Look for IPsec's ciphers in `/proc/crypto` | Not built. The kernel that was at hand has no ESP, so neither the bug nor the cure could be tried. |
| Never believe a stamp over UDP | Built, by clearing every stamp in `receiveOn`, and undone. It is sound, but a fifth to three quarters of the honest provers who can be confirmed no longer are, on every host. |

That build and 8480b1d5 took turns three times, on a fresh machine with 32 cores. These are the shares of provable honest checks that were confirmed.

| Scenario | With stamps | With the clock |
|---|---|---|
| `daily --seconds 12` | 98.0, 97.8, 97.9% | 79.9, 77.7, 77.4% |
| `gameday --scale 0.2 --seconds 20` | 98.5, 98.8, 98.9% | 76.0, 77.1, 65.7% |
| `hot-five --seconds 23` | 83.1, 94.1, 93.9% | 28.9, 29.8, 25.5% |

The verifier's own queue then decides the verdict, which the requirements rule out. That is a worse bug than the one that it cures.

So one that is added while a verifier runs goes unnoticed for up to 1.25 s. The kernel announces no tcx program, so only polling can find one. Each needs the root of the verifier's host to have installed code that joins strangers' packets, which makes that verifier a liar, and the default rule survives one of those, but not a whole fleet that is set up so.
No trip has been seen timed short in this way.
`TestKnownAJoinerThatIsAddedIsNoticedOnlyAtTheNextPoll` shows the verifier's part of that delay, and no short trip.
