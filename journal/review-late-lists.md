# A review of late lists, downloads, fake time and the console

An independent tester (a model) took up the limits that earlier reviews had left, and read what only its author had.

## Fixed

| How it showed | Cause | Fix |
|---|---|---|
| A [late erasure](bugs/late-removal-after-clocks-ahead.md) was reported as purged while a lost history's packs had its verdicts | It was cut down to spare later verdicts, whose numbers it spans | Packs that were moved aside get the whole erasure. A stray pack with such verdicts, and numbers past the ledger's head, keeps the purge unfinished until it is deleted |
| A late list suspended a server that had been enrolled unchanged since the restore | Such an enrolment was not dated | It is saved once after each recovery, and again only if it states a further term |
| A partial download with `total_count`, `has_more` or `nextPageToken` was taken as whole | Only exact names were known | Names go by their words, in `metadata` too. A name in another language still passes |
| A console link with `to=...T12:00:00-07:00` said "0 found in all" where there were five | The page cut the zone off | Times are converted to UTC |
| [A dead load balancer](bugs/dead-balancer-blames-servers.md) was signed as stopped servers | Coordinators did not know its URL | Only with `--public-url` |

Applying the whole erasure to stray packs was weighed, and not built. A replica that lags takes its peers' newest packs for strays, and would redact the subject's later verdicts in their only copy.

## What held

- **Fake time cannot change a real measurement.** Only `simtest` and `stamptest` assign `sockets.Default` and `stamp.Default`, and the program links neither. A test now keeps that so.
- **The console,** in Chromium: a subject that is markup stays text, and 16 ordinary and mangled addresses raised no script error.
- **The signed archive list,** by reading only: a put that is repeated, a deposed leader's deletions, a renamed object and a missing piece.
- `coordinator/console` imports nothing from `worker`.

## Left

- An older list brings back an API key if no record of its revocation survives. Nothing tells that from a key that was never revoked, so it is in the threat model.
- A late expiry missed such packs, which [has since been fixed](bugs/late-removal-after-clocks-ahead.md). Applied whole, it would take every later verdict in them. The other limits of late removals have no test, and no fix was tried.
