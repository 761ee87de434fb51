# Three traps of a pod

Found by a tester (a model) with scripts that play a kubelet. No real pod was run.

- **Secrets under `fsGroup`.** Allowing any group that the process is in would accept a key that all of `staff` can read. So the group must also have no name on the machine, or the process be in a pod.
  A program without the C library cannot see LDAP's groups, so where `nsswitch.conf` names a directory, no group counts as nameless.
- **A notice of 31 s under a grace period of 30 s.** A flag alone would leave the default wrong. The default is now at most 25 s, and the systemd unit, which allows 120 s, asks for the former 100 s.
- **IPv4 addresses behind a NAT64.** The prover learns the prefix from `ipv4only.arpa`, only if IPv4 has no route and IPv6 has one. Asking always would cost every check a look-up. WebSocket URLs still need names.

## The chart

| Question | Choice |
|---|---|
| One StatefulSet for all replicas, or one each | One each. The plan gives each node a name, an address and a zone, so the plan itself is the chart's values. Each pod sees only its own Secret, and none waits for another. |
| Who restarts nodes in an upgrade | The operator, with `OnDelete`. Separate sets would otherwise all restart at once, and readiness does not say that a node is safe to stop. |
| Credentials | A node must write its folder, so an init container copies the Secret to a volume, once. The image has no shell, so that is a command of the program. |
| The image | `umoci`, from Debian. `crane` needs a registry to set the entry point. |

CI has a real API server and StatefulSet controller make the pods, under the restricted standard. It then runs each container's command in the unpacked image, as its user.
Scheduling, volumes, Services, a read-only root and the seccomp profile have not been run.
