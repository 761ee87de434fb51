# A million servers in one tenant

Built and measured by one engineer, a model.

## The problem

Every question about servers cost the whole fleet. These are one coordinator and one replica on four shared cores, with servers that have no agents.
The old code (10015333) had its quotas lifted, and was given lists of 5,000.

| | Old, 25,000 | Old, 250,000 | New, 1,000,000 |
|---|---|---|---|
| One site's status | 0.35 to 0.43 s | 2.2 to 3.3 s | 0.01 to 0.02 s |
| A statement for ten | 0.7 s | 5.0 to 8.2 s | 0.4 to 0.65 s, but 25 s for the first, right after the last list |
| Editing one server | 0.15 s | 0.5 to 0.8 s | 0.04 s |
| The worker's peak memory | 218 MiB | 1,651 MiB | 2,071 MiB, at which its collector aims |
| States after a restart | 2.1 s | 24 s | 28 s |

## What was changed

| Change | What it gains by itself |
|---|---|
| Memories and accounts are binary records, opened for one event at a time (`watch/compact`) | 740 bytes a server, measured with 250,000 that were confirmed. As structs they add up to about 1,800. The catalog's row takes 650 more |
| They are stored in parts of 1,000, under a claim | A million take 100 MB, and one entry of the log holds at most 32 MiB |
| Accounts are stored by label, with an index | A statement for ten reads two or three parts a day |
| A large fleet's status comes from a census that is taken in the background | 7 µs a server is no longer spent on each question |
| A statement takes a recent store as it is | With 50,000 servers, 0.02 s of CPU in place of about 0.6 |
| An edit looks up only the servers that it changes | The row above. A new key, name or label still takes one pass |
| A change sends each guard once | 100,000 enrol in 21 s. Before, they had not after 75 |
| A list's request gets time for its parts | It exits with 0. If the time still runs out, the error says that the list was accepted |
| Agents beyond a tenant's first 50,000 do not poll | A million poll about 1,000 times a second, and not 20,000. Computed, not measured |
| The catalog is read in up to eight ranges at once | Not measured alone. Read in one, it took 6.7 µs a row |

## Options not taken

- **Smaller structs.** Narrower fields and shared terms came to about 1.9 GB a million on paper, against a heap of 2 GiB. Records cost a decoding for each event:
  a verdict takes 17 µs to fold, so a million servers take 6% of a core.
- **Dealing parts to coordinators.** Each would still read all the tenant's verdicts, which are not stored by server, and hold all the catalog's rows to answer agents. A status would then need
  every coordinator, or a handover after each failure. With records one worker holds a million, so it was left. Two million would need it.
- **Parts by a hash of the server.** A customer with 1,000 servers would then read most of each day.
- **Cheaper polls by TLS resumption.** In a profile of agents, checking the certificate was 15% and the key exchange 22%. Resumption saves only the first.
- **Letting a server that does not poll keep the time that it had.** A host could then set a day's interval and take it back at once. So the allowance runs from the last check, under the interval told then.

## Wrong guesses

- Enrolment seemed to fail only because a request has 10 s. With more time, it turned out to be quadratic: each server read the cluster's version, each read was a guard, and each part carried all the guards.
- The first run with agents collapsed, at 250,000 every 75 s. They share one process, so when that stalled each took its coordinator for silent, and opened connections to the others,
  until the lab had no descriptors. In `regionlab fleet scale` they now take turns at handshakes.
- The world's 400 verifiers and 34 sites were to be used. On 32 cores they carried only 1,900 checks a second, where a million servers make 3,700. Verifiers took 6.3 cores, links 4.5, agents 6.9
  and coordinators 6.0. Agents fell behind, and 6,287 of 200,000 honest servers were flagged as silent. Small runs [point to the lab](bugs/silent-in-overload.md).

## The million

One run of `regionlab fleet scale --balanced 0.75 --slow 4` at 36dd3665, on 32 cores that were about 86% busy. Every server had the real agent and made signed checks. They were at two sites, with
20 verifiers, three coordinators and three replicas. Links were four times slower than life, and three agents in four used kept connections.

| | Mark | Result |
|---|---|---|
| Enrolling ten lists of 100,000 | Each answer is true | All succeeded, in 7 min 40 s |
| Checks | | 1.89 million verdicts in ten minutes, by when 992,877 servers had one. Many asks were refused because the verifiers were full |
| Peak memory | 3 GiB | A worker 2,201 MiB, a coordinator 1,895 and a replica 1,399, read before the restart |
| One site's status, five times | 1 s | 0.09 to 0.35 s |
| A statement for ten, five times | 1 s | **Missed twice:** 1.95, 0.68, 1.07, 0.54 and 1.00 s |
| States after a restart | 10 s | **Missed:** 82 s. The worker has a low priority, and the machine was nearly full |
| Ten moved servers are in the feed | 10 min | 6 min 42 s |
| Honest servers that are flagged | None | **Not known.** The run's time ended after 805 s, while the million was being listed |

## Profiles afterwards

Another engineer (a model) profiled 100,000 servers on the tests' ledger, and left out that ledger's own time.

Of a statement for ten servers, 98% went on going through all servers for the ten stamps. The census now has a hash of each stamp, which says where to look first, for 4 bytes a server.
That took a statement from 52 ms of CPU to 2.3 ms, in one run of 90 statements each. It was not run with a million. One that needs a former version, or a server newer than the census, still goes through all.

A restart with no verdicts to read seemed to have no single large cause. [On a real replica it had](million-restart.md).

## Left

- Listing a million servers on a busy machine takes over a minute. The run needs repeating, with 20 minutes, to count false flags.
- While a list is being saved, its tenant's verdicts are not followed, so lists in a row hold up its feed.
- A restart reads the catalog twice, in the coordinator and in its worker, and then up to 400,000 verdicts.
- Past days stay in the catalog, on every replica. None goes to the archive.
- A report covers at most 100,000 servers. A statement that needs a former version of a server reads all that ended since its period began.
- Agents with data ask for their slot every 10 s, so a million of those would not fit.
