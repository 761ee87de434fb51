# A verifier needs proof that its host joins no packets

**The problem.** IPsec, nfqueue and eBPF on tcx can join packets after they are stamped, and only root can see them. Up to 0.7.0, `inspect-host --watch` left a file
while it found one, and no file meant "clean". So a verifier that was started without the watcher trusted its stamps for good, and so did one whose watcher had died.
A reviewer, a model, found that by reading. The same reader found that a netlink dump was taken for whole whatever its last message said. No short trip has been seen through either.

| Option | Outcome |
|---|---|
| Never use stamps over UDP | Sound. [It was measured](bugs/hidden-packet-paths.md): 98% of provable checks fell to 78%, and to 28% on five busy verifiers. |
| Refuse to start without the watcher | Not built. It turns a loss of precision into a loss of the verifier, and misses a watcher that dies later. |
| Have a verifier that runs as root look for itself | Not built. It is a second mechanism, it rewards running as root, and asking for IPsec's tables can wait for a module to load, in the loop that reads packets. |
| The watcher renews a note that says "clean" | Chosen. A missing or stale note means reading the clock. |

**Attempts to break it, and what they changed.**

- A file's date follows the wall clock, which steps. The note has the kernel's uptime from before the look, and the boot's id, since `/run` may be a real disk in a container. It is believed for 3 s.
- Joiners belong to a network namespace, so a watcher on the host says nothing of a container that shares its `/run`. The note is named by the namespace.
- Installing a package restarts nothing, and a restart of the verifier left the watcher of 0.7.0 running, which writes no such note. The watcher's unit is now `PartOf` the verifier's. No systemd was at hand to run that.
- After going back, a verifier of 0.7.0 can run beside the new watcher, and would take silence for "clean". So the old file is still written. It also overrules `--vouch-for-host`.
- `status` named a verifier only after some 15 round trips without stamps. It now names it from its first heartbeat.
- The standard library's `NetlinkRIB` and `net.Interfaces` ignore the error in `NLMSG_DONE` and the flag `NLM_F_DUMP_INTR` too. A list that lacked a bond's tunnel would have passed that bond.
  All dumps now go through one reader, which follows the kernel's `Documentation/userspace-api/netlink/intro.rst`.

**The switch.** `verifier --vouch-for-host` takes the operator's word in place of the note. The lab has no root and gives it, to programs that have it.

**Wrong guess.** That every lab run needed the flag. Loopback gives each packet a new stamp and was always believed, so only runs across machines do.

**What is left.** A joiner that root adds is used for up to 1.25 s, or 3.25 s if the watcher freezes just then. The kernel announces none.

**Tests.** `notes_linux_test.go` and `netlink_linux_test.go` in `internal/verifier/stamp`, and five cases in `.ci/stamps`.
