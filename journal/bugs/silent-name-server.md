# One silent name server of two stopped every check

**Found by** a tester (a model) who tried faults that other projects' users report, on 0.8.0. 0.7.0 did the same.

**How it showed.** With the first of two name servers silent, each name resolved in 5 s. A restarted replica never returned, and once the lead had moved no check got a verdict. Verifiers with names were said to have `no_address`.

**Cause.** A dial's 2 s, and a route test's 2.5 s, included the look-up. Go cancels a look-up with its only caller, so each try began again at the silent server.

| Option | |
|---|---|
| Longer timeouts | Every new connection would take 5 s, and so would a failover. A total outage would still stop the cluster |
| Dial every link to every replica in advance | Covers a move of the lead, and no connection that breaks |
| Cache for a fixed time | A pod that has moved is missed for that long, and the entry expires during an outage |
| **Look up apart from the caller, wait 250 ms, and else take the last addresses** | Built, once, under all of a node's TCP connections and the route tests |

Addresses are kept even when the name is said not to exist, since a name server that restarts can say so of everything. Certificates say who answers.
A route test does believe that answer, since provers would get it too. It takes any other failure for this coordinator's, reports `untested`, and tests the last addresses.
The pause between failing look-ups moved from the ledger's link to the same place, so it now covers every caller.

**Cost.** While a name server is silent, a new connection can take 250 ms longer. A node that starts still needs one answer for each name, since nothing is stored.
If a verifier's own zone fails with anything but "no such host", `status` says `untested` where it said `no_address`.

**Tests.** `TestALookUpOutlivesItsCaller`, `TestADialGoesToTheLastAddressOfANameThatIsGone` and `TestOnlyANameThatDoesNotResolveHasNoAddress`. `TestOnlyAMissingNameIsTriedLessAndLessOften` moved with its pause, with the same limits.
