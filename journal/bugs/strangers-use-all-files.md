# Stalled requests used up a coordinator's files

**Found by** two testers (models), on 0.8.0.

**How it showed.** With 4,096 open files, 25 connections with no API key used them all, and checks failed. So did six tenants' audit tails with 1,024.

**Cause.** Each request to the worker holds a socket in both processes, and their bound was the constant 8,192.

**Fix.** They get an eighth of the files, in the fair pool that they had. One connection for all would need no share, but a body that the worker has yet to read would hold up everybody's.

**The same elsewhere.** The ports for nodes had no bound on connections that never shake hands, and a coordinator's is open to every verifier's network. Those now get an eighth too.

**Found by the new test.** To make way, a request had its connection's read ended. Over HTTP/1 that cancelled every later request on the connection, in 59 runs of 200. Behind a load balancer those are other tenants'. The connection is now closed.

**Cost.** Under 65,536 files fewer requests can be open at once: 128 with 1,024.

**Tests.** `TestNoMoreRequestsAreWithTheWorkerThanThereAreFilesFor` and `TestStrangersHoldOnlyAShareOfTheFilesAndKeepNoNodeOut`.
