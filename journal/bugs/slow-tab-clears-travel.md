# A slow check in one session clears another's `impossible_travel`

**Found by** the tester of the clients (a model), on a cluster, with two Node sessions that shared a store. The wager example had the same fault: a late `/prove` of an earlier check overrode a later refusal.

**Cause.** A session loaded `previous` before its check, which can take 30 s, and saved its verdict without looking again. That verdict had never been compared with the one that it replaced. Go and Java did the same.

**Fix.** All three load again after the check, and save nothing if the store has changed. A refusal then stands, and a pass is checked again. In the example only the session that a player opened last can end its check or bet. Node and Java also take an empty string in the store for no verdict, as Go did.

**A wrong first fix** threw an overtaken verdict away unread. The tester of this fix (a model) showed that a timer's refusal then left the old pass standing, and that the example still took a bet on a third, earlier session.

**Cost.** A slow device can run out of time while another of the same subject checks every few seconds.

**Later.** Two checks that ended within one write to the store were each compared only with the verdict before them. [A swap](../session-store.md) has replaced the second load, and closes that.

**Left.** A second tester (a model) showed that an overtaken pass whose repeat fails is never compared either. It passes no wager itself.

That gives a cheater nothing: he could as well have left that check unfinished, and every verdict that passes is still compared with the last one that was saved. Nor can a session mend it.
An ask has one `previous`. To save the overtaken verdict would drop the other session's, which may have passed wagers or hold a doubt, and is the bug above.

**Test.** Three cases in `api/session-cases.json`, and "a check that a later one has overtaken takes no bet" for the example.

What is left shows in `TestKnownAnOvertakenCheckWhoseRepeatFailsIsNeverCompared`.
