# An extract that shows it is complete

## The problem

A tester (a model) deleted a bettor's only refusal from her extract, and `verify` passed. The only proof was everyone's log, at 46 GB a day.

## Options

Only the last was built.

| Option | Whose word | Against |
|---|---|---|
| A Merkle map from subject to running hash, in each checkpoint | The operator's, until an auditor rebuilds the map from the whole log | A write for each verdict on the save's path, state for each subject, and salts that erasure must destroy |
| Each verdict links to its subject's previous one | The operator's, for which is the last | The same state, and no help for existing history |
| A signed receipt for each page of the search | The operator's | A region's year has millions of pages, and pages from before and after an erasure could be mixed |
| **One signed manifest, which is also the search's cursor** | The operator's | A dishonest operator is caught only by the whole log |

The regulator's adversary is the tenant, who makes and hands over the file. A map proves no more than a signature unless somebody reads everything, and that reader can check a manifest too.
The manifest rests on the search, and so on what [the index](search-index.md) rests on: before that has caught up, a writer of the bucket can hide a verdict from it.

## What a tenant could still do, and the answer

| Trick | Answer |
|---|---|
| Stop before the refusal's page | Only the last manifest says `complete` |
| Search a narrower selection, and edit the first line | The selection is signed |
| End at an earlier checkpoint | The signed head's time is printed. The reader must look at it |
| Erase the subject before or during the search | The last page reads the erasures after its verdicts, and signs how far they reach |
| Strip the manifest, and call the file version 3 | `verify` warns, and `--complete` refuses. It cannot refuse by default, since 0.5.1's extracts must pass |
| Check one person under two names | None |

The fourth has a price: a key with the scope `audit` can learn whether a name was erased. I first meant to sign only that *some* subject had been. With daily erasures that would
excuse every gap in every extract. A search by context alone still gets that weak form, since an erased verdict no longer has its context.
