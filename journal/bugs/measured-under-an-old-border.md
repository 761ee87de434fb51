# Time with no verdict under a new border was signed as measured

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A server's last check was INCONCLUSIVE, and its follow-up REJECTED. Under a new border it was signed as "Measured without proof", with no verdict.

**Cause.** A new border or commitment ended the last check only if a confirmation held. And only a REJECTED at the very time of the last check stood in for it, so a follow-up's did not. Reading the code showed a third way: a verdict that was erased unread revived a check that an edit had ended.

**Fix.** Every new border or commitment ends the last check, so does any later REJECTED, and an unread verdict revives nothing.

**Cost.** After a new border, an unprovable server is `silent` with the cause `new` until its next check, as a confirmed one is. That raises no alert. The border of an unproven check is not stored, so a border that is dated before a stored progress, but saved after it, still leaves that check counting.

**Test.** `TestACheckThatProvedNothingEndsWithItsTerms`, `TestNoEditChangesWhatIsSignedOfAServerAbroad`. `TestKnownACheckOutlastsABorderThatIsSavedLate` shows what is left. Comparing the border's date with the check's would miss a check that came between the date and the save, so the cure is to store the check's border, in a new format.
