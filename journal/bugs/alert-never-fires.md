# `ServersUnprovableAtAProvableSite` could never fire

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A real scrape with 25 confirmed servers and one unprovable raised nothing in seven hours.

**Cause.** Its comparison dropped the label `state`, on which its `and` then matched. No test played that file.

**Fix.** The `and` ignores that label. Every rule of both files is now played on a real scrape.

**Cost.** The tests need promtool, and are skipped without it. The operator's rules get real series with made-up values, and two metrics that exist only during a fault are written by hand.

**Test.** `TestEveryAlertFiresOnARealScrape`, in `internal/worker/watch` and in `internal/node`.
