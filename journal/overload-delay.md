# Delay is not load

## The design that was replaced

Release 0.3.0 ([its journal](overload.md)) inferred a queue from a save's round trip, less a remembered distance. These were its mechanisms.

| | Mechanism | Constants |
|---|---|---|
| 1 | A budget from the capacity shown, less a term that drains the queue | `target`, `drain`, `leastTarget`, `gain`, `shareGain`, `floor`, `calm` |
| 2 | Probing for capacity while there is no queue | `rise` |
| 3 | Three kinds of resource, each with a step, a tolerance and a patience | Nine numbers, and four times the tolerance for overload |
| 4 | A pace that follows the time from ask to submission | `halfPace`, `lagChecks`, `longestLag` |
| 5 | Patience for a backlog that shrinks | `shrinking`, `pauseEdges` |
| 6 | Patience for cold connections after a pause | `warmTrips`, and three steps for a pause |
| 7 | No patience after a stall or a start | |
| 8 | Refusing everything in a stall | `LongestPause` |
| 9 | Max-min shares, with a bucket for each tenant and resource | `burst`, `leastBurst`, `demandHalfLife`, and three thresholds |
| 10 | A window of bytes, sized by the distance | `slack`, `least`, `kept`, `requestBytes` |
| 11 | A share of other coordinators' windows on a takeover | `rateSpan`, `usualSave` |
| 12 | An exchange of readings through the leader, and their sum | `loadEvery` |
| 13 | A distance worked out from pings and syncs | `longestDistance` |
| 14 | The leader's own estimate of the saves' queue, for reads | `queueSpan` |
| 15 | A rate for reads | `Every`, `tolerated`, `leastRate`, `guaranteed`, `usualRate`, `calmSteps`, `burst`, `turn`, `leastPage`, and two gains |
| 16 | An estimate of the requests that the kernel holds | `slice`, `unreadLife`, `judging` |
| 17 | Limits on subjects, and on addresses that repeat | `subjectSets`, `subjectWays`, `subjectBurst`, `slowestSubjectRate`, `repeatStep`, `retrySpread` |
