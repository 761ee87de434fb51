# A review of promises, the note's copy, the search index and slices

An independent tester (a model) read these, and wrote a test for each suspicion that survived the reading. It ran no cluster, drill or model search.

## Fixed

Each test failed before its fix.

| Bug | Fix |
|---|---|
| A subject was erased twice within one block. One replica resumed its purge of the first erasure, found the block emptied by a peer's unfinished purge of the second, and dropped the index's entry. The second was then reported as purged while an earlier version had the verdict. | The entry stays while a later erasure of its subject exists |
| A stray's slices had been deleted under an object lock. A purge took them for an upload that was cut short, and succeeded. | A stray's slice that has only earlier versions holds the purge up |
| A whole, purged pack was put in place of a lost head. The purge succeeded, and the old slices kept the verdicts. | A whole object that has slices is sliced again |
| A lost pack came back purged, and its erased contexts stayed in the index. | The purge retires that segment. [One case is open](bugs/purged-pack-put-back.md). |
| A segment from a history whose clocks were ahead seemed to be past every later expiry, so it kept expired subjects' hashes. | Another history's revisions do not count |
| A promise gave the mark with the highest index. A mark from a longer log that an earlier proof gave up could hide the coordinator's own. The model orders marks by term. | So does the promise |

The last two are shown by tests of one function, and not from end to end.

## Read, with nothing found

- Saves, finds, pages, changes and relayed requests pass the barrier, and wait for their mark. The worker's audit pages and feed are read in full before the header that carries theirs.
- The note's copy, under torn writes, folders that are put back and erasures. At cluster version 1 there is no copy, list, slice or index.
- A spare comes in, and the dead replica leaves, by the ordinary changes of members.
- The tests and the drill `force` that those changes edited are as strict as before. The simulation with promises forbids losing a returned entry, where the others still forbid losing a committed one.

## Wrong guesses

- That a coordinator which had yet to hear of cluster version 2 could take a reply with no barrier. Every frame carries the version.
- That an erasure has a lower bound, which the index ignored. Only expiries have one.

## Left

`Mark.Compare` still goes by index within a history. By reading, a mark of an entry that was given up then makes a coordinator refuse the ledger, which costs service and no verdict.
