# Stamps were trusted behind tc and segment routing

**Found by** a review of the journal.

**How it showed.** By reading; no short trip was reproduced.

**Cause.** Only kinds of interface were checked.

**Fix.** With an ingress or clsact qdisc, or `seg6_enabled`, the verifier reads the clock. IPsec policy and eBPF without a qdisc need privileges to see, and remain open.

**Cost.** Discs on such hosts are about a quarter larger.

**Test.** Two cases in `.ci/stamps`.

## What is left, and why

An eBPF program that is attached by `tcx` has no qdisc, and an IPsec policy has no interface. A verifier has no privilege, and as an ordinary user both `BPF_PROG_QUERY` and a dump of IPsec's policies were refused with `EPERM`.

| Option | Outcome |
|---|---|
| Ask the kernel, with `CAP_NET_ADMIN` | Not built. It gives a process that faces strangers control of its host's network, and proves nothing in a container, whose host's programs stay hidden. Neither would it show `nfqueue` or a module. |
| Look for IPsec's ciphers in `/proc/crypto` | Not built. The kernel that was at hand has no ESP, so neither the bug nor the cure could be tried. |
| Never believe a stamp over UDP | Sound, and not taken. On an idle verifier it adds 70 to 80 µs to each trip, which is 7 km, and under load [up to 2 ms](../stamps.md#tcp), which is 200 km. That is the false reject by queueing that the product exists to avoid, on every host. |

So no check can rule these out. Each needs the root of the verifier's host to have installed code that joins strangers' packets, which makes that verifier a liar, and the default rule survives one of those, but not a whole fleet that is set up so.
No trip has been seen timed short in this way. `.ci/stamps` has a case that attaches such a program, and fails once a verifier notices it.
