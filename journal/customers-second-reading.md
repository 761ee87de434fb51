# A second reading of customers' keys, the parallel fold and pages of verdicts

A tester (a model) read what had changed since e260b199 in the worker, the CLI, `evidence` and the clients, and tried it on real processes, on four cores of a busy machine.
It found no way for a held key to read another label or to change a server, and no wrong signed figure.

## Fixed

**Each page of a label's export read all of the tenant's former servers again,** from `--from` until now, inside one request of 10 s. An export of one server took 1 s beside 45,000 former versions of others,
3.4 s beside 180,000 and 28 s beside 270,000. A repeat began again, so a long enough history would fail every time. That was not reached.

An index by label would cost up to 10,000 writes for an edit, so a coordinator now keeps what its search has found, for five minutes or until a recovery. It still reads the history once.
With 360,000 versions and two coordinators, which were restarted before each pair of exports:

| | First export | Second |
|---|---|---|
| Before | 19.5 s, 17.4 s | 21.3 s, 10.6 s |
| After | 7.1 s, 3.8 s | 6.3 s, 0.4 s |

The versions took turns, and the machine's load halved meanwhile. The 6.3 s was probably the other coordinator's first search.

**`/v1/fleet/metrics` ignored unknown parameters,** so a host that mistyped `label` got every customer's servers. It refuses them now.

## Held

| Tried | Result |
|---|---|
| Status, metrics, changes, statement and export, after a label was taken, a removal, an erasure and a crash of both coordinators | No other label or server is named. The export has each server's count of checks in the statement. An erased server's REJECTED stays in the statement |
| Other methods, repeated and malformed parameters, another tenant, another's verdict, a revoked key | Refused, or not found |
| Labels with accents, commas or other capitals, one that begins another, 10,000 and 10,001 | Refused with the cause, or kept apart |
| An export with a verdict cut out, another label or an older version | `verify` refuses each. 0.7.0's refuses any label's export |
| A restore that loses a loan of a server, and a customer's webhook through it | The export has none of the loan's verdicts, and no post names another label |
| Beside 0.7.0 | No held key or long list before the finish. 0.7.0 refuses `label`, but for its metrics, where it ignores it |
| 45 verdicts with odd text, one subject erased, at a coordinator of each release | Audit pages are the same bytes. The feed has the same values and order, with `cursor` and `more` now after `verdicts`. Both releases' commands print the same |
| A fold of many verdicts against one after each event, with edits, rejections and new borders | The same stored bytes, also with `-race`. That is now a test, in one process. On real processes it was not compared with a serial fold |

Left as they are: a held key needs `--label` for a table, and cannot export one verdict with `--challenge`. A key can be made for `Acme` while the servers have `acme`, and then sees none.

## The earlier testers' scripts

Of the 27 in `servers` and `cobalt`, 23 held unchanged. The other four are [those that need adapting](testers-scripts-0.8.0.md#adapted), and held once they were.

Three had failed on starved cores. Each held here, and their logs from then show no fault of the product:

| Script | Then |
|---|---|
| `servers/witness-beyond-the-border` | Round trips of 0.1 ms had become 2.7 to 5.5, and the flag was `slower_than_usual`. The old bug gave `slow_answers` |
| `cobalt/edit-drops-verdict-paused` | Its list was accepted and still being saved, which the script takes for a failure |
| `servers/erasure-never-ends` | It met its limit of 700 s. Its lists alone took 477 s here |
