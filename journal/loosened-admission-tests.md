# Did loosening admission's tests hide a fault?

bee112d and ea0041c loosened the simulation's tests. A developer (a model) who wrote neither measured each old limit again, on six seeds.

| Loosened | Judgement | Now |
|---|---|---|
| The test that a queue of seconds is limited at once was removed, and the commit's message did not say so | **It hid a fault.** Such a queue was given 36 readings, and was then taken for a delay: see [capacity-falls](bugs/capacity-falls.md) | Restored as `TestABacklogIsLimitedAtOnceAndNeverTakenForDelay` |
| A rush's p99 went from 150 ms after the onset to 300 ms with it | No fault: on a thin link it is 100 to 113 ms after the onset | Both are required |
| A route that grows in a rush had to serve 80% in each second, where it was 85% | No fault seen: it serves 91 to 94% | 85% again |
| A pause's backlog may last 4.3 s, where it had 2.3 | A real cost, which the message states. At a load near the capacity the p99 of the old seconds is 620 to 1,130 ms | Not restored. Acting sooner would refuse asks while TCP opens its window on a longer route |
