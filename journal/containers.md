# Containers and names

A tester (a model) ran 0.7.0 under the limits and the name servers of a container. These are single runs of its scripts, on three crowded cores.

| Fault | 0.7.0, by that tester | Now | Change |
|---|---|---|---|
| 1,024 open files, and 1,200 idle callers | New callers and `/readyz` are locked out | No check fails | Connections and streams each get a quarter of the limit |
| A replica's name is gone | 1,030 queries a second | 30 | The pause is a tenth of the time for which the name has been missing, up to 2 s |
| Route tests of five named verifiers | 300 queries in 24 s | 40 | A look-up lasts 15 to 30 s, or until a test fails |
| A key command in the image | It cannot run | It runs | Plain words need no shell |
| A replica is process 1 | A zombie for each timeout | None | Process 1 only reaps, and runs the node as its child |
| Six detailed borders and 1,500 checks a second in 768 MiB | Killed | 375 MiB at most | The heap's limit follows the cgroup's |

The last was run with a mock of the cgroup's files, which enforced nothing. The code from before the change reached 699 MiB there, beside a worker of 50, with as many verdicts. The case of 200,000 servers was not run.

- Streams have a pool of their own. The HTTP server cannot see them work, so in one pool a busy stream behind a balancer would be the first to go.
- Only a failed look-up backs off. A refused connection is still tried every 50 ms, since a restart's pause depends on that. A name that returns after 20 s or more costs up to 2 s.
- The first cache of look-ups was dropped with any doubt of a verifier, and saved nothing: the script's backend measures nothing, so every verifier was always in doubt.
- Reaping in the node itself would take exit codes from `os/exec`. A separate init in the image would not help other images.

**Not done.** The bounds on borders and bodies do not shrink with a coordinator's memory.

## A CPU quota

A cgroup that has spent its quota is frozen whole, so the worker's low priority did not protect checks. With half a core and 100 checks a second, another tenant's uploads raised the checks' p90 from 3 or 4 ms to 47, 47 and 49.

| Option | |
|---|---|
| A child cgroup for the worker | Not built. A container's cgroup files are read-only |
| Sleeps in the parser and the readers | Not built. Each new loop would need one, and the collector has none |
| A fixed quarter for the worker | Not built. A million servers need most of a core, also where checks need none |
| **The coordinator stops and continues the worker and its children,** from a token bucket that fills with what checks leave | Taken. The p90 is 5, 7 and 7 ms, in turn with those runs, in a real cgroup of version 1 on three crowded cores |

It costs the background up to 40% of a quota: the script, with its four uploads, took 45 and 47 s in place of 34 and 35. With no quota, it only reads the cgroup's files twice a second. Version 2's files were tested only as copies.
