# Keys for a host's customers

Built by one engineer, a model.

## The problem

A host could hand a customer a statement, but the customer could check nothing: any key that read one server read all. Shared storage has thousands of customers, and a server took 16 labels.

## The key

| Option | Outcome |
|---|---|
| The scope `audit` with a label, and a filter in each route | A route that is added later would be open. Release 0.7.0 would ignore the label, and give the whole tenant |
| **A scope of its own, and a list of routes that are opened to it** | Chosen. Fourteen routes are open. The router refuses the rest, also those that take any key, which list regions and the tenant's activity. One test holds that list to the API's description, and one asks every route on a running cluster |

0.7.0 would still let such a key use the routes that take any key, so none is made before cluster version 4.

## What would have told of the others

Each was found by reading an answer field by field.

| Where | Cure |
|---|---|
| A status's totals, sites, their spellings and positions, its outages and its count of verdicts | The label's servers get a census of their own |
| A large fleet's census is up to a minute old | Each server must also have the label now |
| The feed's cursor moved with anyone's change, and an id had the change's place in its page | Cursors are sealed with a random nonce, and ids are keyed hashes. A webhook then saves its cursor at every poll |
| A short answer with `more` | It reads on for up to 2 s |
| A statement listed each change of a shared server's labels, and counted the tenant's erased verdicts | Both are left out for a held key. The host's own statements are as they were |
| A checkpoint `up_to` any number dates that verdict | Refused |
| An extract's last step read the log's last verdict, whoever's it was | A held key compares the tree's root |
| A manifest's `erased` is the place of anyone's last erasure | For a label it is always the end |
| 0.7.0's `verify` would take a label's manifest for the whole tenant's, once the file's first line was edited | It has another type |

The log's length cannot be hidden while a customer checks proofs in one log. A log for each label would hide it, at 10,000 appends for one check.

## 10,000 labels

An account began with its server's labels, and is decoded and encoded at every check, and stored with every progress and day. With 10,000 that is about 110 kB each time.

| Option | Outcome |
|---|---|
| Look labels up in the server's versions | An erasure takes them off, and past statements must not change |
| Store each distinct list with its day | A day is one row, and would be written again at each store |
| **Store a long list once, under its hash** | Chosen. The account stays under 300 bytes, which a test holds. A statement reads each distinct list of its period once, and remembers the answer |

Lists of up to 16 stay in the account, so all that earlier releases stored is read as it was.

An edit still costs the whole list several times: the new version, the former one, the tenant's log of changes and the stored list. So a server that gains one customer at a time runs into the daily allowance
after a few hundred edits (computed, not run), and a statement reads all those versions. Labels as rows of their own would cure that, but an edit's place among the verdicts is what makes a slot count for a label, and that is a version's.

## Left

- The console refuses a held key, and has no page for one. So does `fleet report`, whose figures a statement has.
- Only the operator can make keys, so a host with thousands of customers needs it to run a script.
- A label's export and a status were not timed with a million servers. Each page of an export goes through all servers once.
