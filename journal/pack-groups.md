# A snapshot that does not grow as tenants times packs

## The problem

The snapshot had a span for each tenant in each pack: 7 kB a pack with 250 tenants, and by arithmetic 85 GB for ten years of 10,000.

## Options

Only the last was built. The sizes are arithmetic, for 370,000 packs and 10,000 tenants.

| Option | Against |
|---|---|
| Spans in files on each replica, as differences | 11 to 18 GB, which every new replica and backup copies |
| Shared spans, and a bit for each tenant in each pack | 460 MB |
| Shared spans, and exact ones in the search index | A ledger with no archive has no index, and every plain read would rest on it |
| A tree for each tenant, with its nodes in that tenant's later packs | Nothing local says whether a pack has expired, so one that a peer deleted looks lost |
| Shared spans, and bisection over the packs' directories | A pack that lacks the tenant says nothing, so a small tenant opens the whole group |
| **The same, with every tenant's head in each pack** | About 150 kB in a pack of 173 MB, and a few more opens for a cold read |

Groups are half as long as there are tenants, so there are two spans for each pack at any number. Up to four tenants nothing changes.

## Measured

`go test ./internal/ledger/store -run - -bench TenYears -benchtime 1x` writes and reads a real snapshot with a made-up list of 370,000 packs, each with every tenant.
It leaves out the tenants' trees, which add about 1 kB each.

| Tenants | File | Heap, once read |
|---|---|---|
| 1 | 30 MB | 52 MB |
| 250 | 52 MB | 89 MB |
| 10,000 | 55 MB | 94 MB |

With four spans for each pack, 10,000 tenants took 76 MB and 125 MB. A replica holds two copies while it packs, and lets its heap triple, so that could have passed the mark of 500 MB. No replica was run at this size.

On a real replica with 250 tenants and tiny packs, the script that found the problem gave 1,003 bytes a pack over 11 packs, which misses its mark of 1,000. It was run once.
A longer copy of it gave 48,372, 61,540, 53,053 and 62,087 bytes at 5, 21, 36 and 66 packs, or 225 a pack. The last three had one list of spans, so I take what moves to be the ends of the tenants' trees.

## What I got wrong at first

- **Groups of a fixed count.** Replicas that once cut different packs would have disagreed for ever. A pack's name now decides whether it begins a group.
- **Joining the last group, whatever it is.** If that has expired, a peer may have deleted it, and it would come back as lost packs. A job that holds old spans has the same trouble.
- **That wider spans only cost a few opens.** An expiry has the leader index again each pack that it concerns. That would have been a whole group, some 860 GB, every day.
  A purge now opens each member's directory to see which are concerned.

## What is left

- With 10,000 tenants a directory has about 1.7 MB, so that look reads some 8 GB for each pass that has expiries. Each member's own times could narrow it.
- Packs of 0.5.1 keep their own spans, since they have no heads.
- If two replicas have different windows and happen to cut one pack alike, one can delete it with its group while the other still names it. That one then reports a lost pack, all of whose verdicts had expired. [That is open.](bugs/expired-pack-reported-lost.md)
