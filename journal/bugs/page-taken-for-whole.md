# One page of a download was taken for the whole

**Found by** the tester of the clients (a model).

**How it showed.** Zones whose collection had `links.next`, `properties.has_more` or `metadata.pagination.next` were stored with no note. A bettor in a zone of the second page was `proven_clear`.

**Cause.** Signs of paging were looked for in a list of places, and descriptions were passed over whole.

**Fix.** Every value that a collection has beside its features, at any depth, must be understood: a known label, or a count or link that shows the file to be whole. Zones are refused for any other.
A border may also have plain words, or numbers and links beside a total that matches. The guess from round numbers of features is gone. A flag that is false is refused too, since `completo` and `hay_mas` cannot be told apart.

**Cost.** A whole file with a flag, number or link under an unknown name is refused until that is removed. The message names it. A file may have 20,000 such values.

**A bug of the fix,** found by its author. Any `total` that matched excused a link to the next page, though it may count one page. Only the totals of WFS and OGC API do now, and none excuses an unknown flag that is true.

**Bugs of the fix,** found by a tester (a model). A link with any `rel` but `next` or `prev` passed, and so did those beside a `numberMatched`, which one server gives for the page alone. Zones now take only relations that lead to no page.
It also refused 34 of that tester's 54 whole collections, which were chosen to be hard. The members of standards and of common tools among those are now known. The rest, such as a geocoder's `limit`, cannot be told from paging, and 11 are still refused.
That mend took `length` for a label at any depth, where it can be a total. The tester showed that too, and only a link may now have one.

**Later.** The tester also passed a last page whose only sign was an offset in its own link, and one with only `metadata.pages.total`. [A list of known members](../known-members.md) has replaced this fix, and refuses both.
It says what is left.

**Tests.** `TestAPageIsRefusedWhereverAndHoweverItSaysSo` and `TestWhatServersSayOfAWholeAnswerIsUnderstood`.
