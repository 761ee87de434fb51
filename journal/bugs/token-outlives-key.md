# A join token outlived the key that made it

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A revoked admin key's token, which no list showed, admitted a coordinator to the new keys.

**Cause.** Tokens had no maker, and no route listed or revoked them.

**Fix.** A token ends with its maker, and with a revocation of the authority. `nodes tokens` and `nodes revoke-token` show and end them.

**Cost.** A token must be made again after its maker is revoked.

**Test.** `TestATokenEndsWithWhatItRestsOn`.
