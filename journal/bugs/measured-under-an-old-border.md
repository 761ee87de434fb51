# Time with no verdict under a new border was signed as measured

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A server's last check was INCONCLUSIVE, and its follow-up REJECTED. Under a new border it was signed as "Measured without proof", with no verdict.

**Cause.** A new border or commitment ended the last check only if a confirmation held. And only a REJECTED at the very time of the last check stood in for it, so a follow-up's did not. Reading the code showed a third way: a verdict that was erased unread revived a check that an edit had ended.

**Fix.** Every new border or commitment ends the last check, so does any later REJECTED, and an unread verdict revives nothing.

**Cost.** After a new border, an unprovable server is `silent` with the cause `new` until its next check, as a confirmed one is. That raises no alert.

**A border that is saved late.** The border of an unproven check was not stored. So one that was dated before a stored progress, but saved after it, left that check counting.
From cluster version 5 the server's memory has 63 bits of that border's hash, which takes 9 bytes more. Comparing the border's date with the check's would have missed a check that came between the date and the save.
They are in a field that 0.7.0 used for a count and 0.8.0 skips, since the record's one optional tail is taken.

**Tests.** `TestACheckThatProvedNothingEndsWithItsTerms`, `TestNoEditChangesWhatIsSignedOfAServerAbroad` and `TestACheckEndsWithABorderThatIsSavedLate`.
