# Purging beside archiving

## The problem

One loop purged and archived in turn, and a purge visited every pack. With 252 packs at 20 ms a request, nothing was archived for 30 s, while `status` passed.

## Options

| Option | Verdict |
|---|---|
| Archive between the packs of a pass | Not built. One slow pack still holds up the other work, for up to 15 minutes |
| **Two loops, with a lock for each pack** | With 251 packs the longest pause was 1.0 s during a purge, and 0.9 s without one. That run had [the search index](search-index.md) too, so the purge was short. A test holds a purge still, and archives past it |

A pass now works on 16 packs at once.

## What two loops broke

- **A pass would never end.** The archiver raises the claim at each new removal, which used to fail the pass and start it again. A pass now keeps its target, each pack's job applies the latest
  removals, and a pass that the archive interrupts is resumed.
- **A paused writer could undo a purge.** It looked at the claim, and then read the tag for its conditional put. That was harmless while every replica later visited every pack, and is not with an index.
  It now reads the tag first. So any purge that the claim does not show changes the tag.
- **A resumed pass waited for ever**, in `TestRandomDisasters`. After a force it took packs that had been made since it began for a lost history's, and waited for the leader to take them out of the index.

## Found on the way

Filling a ledger with 20,000 small packs slowed to 7 a second, with 76% of the CPU in Pebble's range tombstones. Each trim deleted from zero, so all of them overlapped.
With ranges that start where the last one ended it made 16 to 20 a second, at more than twice as many packs.
