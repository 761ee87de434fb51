# A repeated upload got another answer

**Found by** an independent tester (a model) who checked a record of clients' requests.

**How it showed.** The repeat's last version was another upload's, or it got 404.

**Cause.** The answer was read after the change, and was not in the receipt.

**Fix.** The answer is made inside the change.

**Cost.** The repeat of an upload to a region with over about 600 versions gets `conflict`.

**Test.** `TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce`.
