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
The manifest rests on the search, and so on what [the index](search-index.md) rests on: before that has caught up, a writer of the bucket can hide a verdict from it. [That has ended](provable-redactions.md) for new packs.

## What a tenant could still do, and the answer

| Trick | Answer |
|---|---|
| Stop before the refusal's page | Only the last manifest says `complete` |
| Search a narrower selection, and edit the first line | The selection is signed |
| End at an earlier checkpoint | The signed head's time is printed. The reader must look at it |
| Erase the subject before or during the search | The last page reads the erasures after its verdicts, and signs how far they reach |
| Strip the manifest, and call the file version 3 | `verify` refuses it, unless told `--allow-incomplete` |
| Check one person under two names | None |

The fourth has a price: a key with the scope `audit` can learn whether a name was erased. I first meant to sign only that *some* subject had been. With daily erasures that would
excuse every gap in every extract. A search by context alone still gets that weak form, since an erased verdict no longer has its context.

## Refusing by default

At first `verify` passed an extract with no manifest, with a warning, so that 0.5.1's would pass. A regulator who forgot `--complete` then had no protection at all.
An engineer (a model) looked for a way to tell an old extract from a stripped one. The first three options were reasoned through, and not built.

| Option | Against |
|---|---|
| Sign a mark into each checkpoint | 0.5.1's `verify` refuses a checkpoint with a further line, so no auditor's old program could read any export. And a tenant who kept one old checkpoint could still cut all history before it |
| Refuse only extracts with a verdict from after the upgrade | An ordinary record does not show that. The tenant could also take all of those out |
| Give the audit key a date from which manifests are due | Every auditor needs a new key, and a checkpoint has no date |
| **Refuse every extract that does not show that it is complete** | An old extract needs `--allow-incomplete`, and so does one made before the upgrade is finished |

An old extract and a stripped one prove the same, so it is right that they get the same answer. A statement's extract is exempt, since the signed statement names its verdicts.
