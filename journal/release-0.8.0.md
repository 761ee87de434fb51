# The last checks of 0.8.0

The candidate was 2fd0fb76. Two changes to the product followed: [the window's ceiling](bugs/ceiling-takes-delay-for-a-queue.md) (332154e2), and a repeated page of a fleet's list (8afc556c).
A second reader (a model) found no fault in either. Neither changes a format, so `internal/released` has what the candidate's code stored. The figures on machines are the candidate's.

[The outside check](last-check-0.8.0.md), [the earlier scripts](testers-scripts-0.8.0.md), [the seeds](seeds-0.8.0.md) and [the figures](performance-0.8.0.md) have their own files.

## The first full run

On the candidate, beside other work, `.ci/run` took 1,876 s and passed 43 steps of 44. Two planted bugs survived, and both tests are now stricter.

| Bug | Why it survived | Now |
|---|---|---|
| A prompt rush queues on top of slow provers | Other rules of admission now hold its wait to 1.5 s, and the test allowed 2 | It allows 1.2 s. The rule gives 0.86 |
| A node that restarts during the lab's cut is not cut off | Probably its socket was open in time for the first filters. It was caught in three more runs | The test's node opens it half a second later |

## A fresh clone, without root

`make demo` passed. **`make test` failed at first,** in two tests that put a filter on a TCP socket, which new kernels allow only to the administrator. CI runs as root, and so could not see it.
One now loses its packets by their TTL, and the other has a network of its own. On 14c89d71 both commands passed, [`make test` in 783 s](ci-time.md#make-test-on-two-cores).

The tarball and the Debian package of 3eedfaad were built without root, and unpacked outside the checkout. With each, the first two blocks of its own `operations.md` started a cluster, and a check was CONFIRMED.
The package was not installed with `dpkg`, and its units did not run. `.ci/libraries` installs the Go and Node libraries in new projects.

## A choice that was close

The window's ceiling keeps a backlog out of a deep buffer. In every run without it, challenges expired on a very thin link. With it, a route that suddenly grows by 400 ms does worse than in 0.7.0, even after its fix.
It stayed because a check that got a challenge must finish. With the ceiling taken out, `stress/capacity-falls` also did worse, in one run: 23 slow seconds of 50, against 11.
