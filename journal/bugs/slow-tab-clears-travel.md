# A slow check in one session clears another's `impossible_travel`

**Found by** the tester of the clients (a model), on a cluster, with two Node sessions that shared a store. The wager example had the same fault: a late `/prove` of an earlier check overrode a later refusal.

**Cause.** A session loaded `previous` before its check, which can take 30 s, and saved its verdict without looking again. That verdict had never been compared with the one that it replaced. Go and Java did the same.

**Fix.** All three load again after the check, and check again if the store has changed. The example ends only the check that a player opened last. Node and Java also take an empty string in the store for no verdict, as Go did.

**Left.** The store has no compare-and-set, so two checks that end within one write to it are each compared only with the verdict before them.

**Test.** Two cases in `api/session-cases.json`, and "a check that a later one has overtaken takes no bet" for the example.
