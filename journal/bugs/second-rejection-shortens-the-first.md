# A second REJECTED cut the time that the first was signed for

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A server was REJECTED at an interval of 10 minutes, and again at 5 s. Its time outside ended 10 s later, and the rest of the 20 minutes was signed as `silent`.

**Cause.** A server keeps one rejection for each border, and the second replaced the first with its own, earlier end. The model of statements checked only confirmed time, so it could not see that.

**Fix.** The new rejection takes the later of the two ends, in a field that is stored already. The model now says in which of the four states each moment is signed, and has histories in which a server abroad gets follow-ups and an edit every 15 s. On the old code 173 of those 200 histories failed, 19 of them in the time outside.

**Cost.** None. [Rejections under other borders](rejections-push-one-out.md) were another way to the same end.

**Test.** `TestASecondRejectionDoesNotShortenTheFirst`, `TestNoEditChangesWhatIsSignedOfAServerAbroad`.
