# Removing and enrolling a server cleared `shared_address`

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** Both sites' flags vanished until the next check, up to a day later.

**Cause.** The flag came from comparing addresses, and a removal or a move dropped the address.

**Fix.** A server that loses the flag through an edit, its own or another's, keeps it until its next check.

**Cost.** Setting `expect_address` clears the flag at the next check, and not at once.

**Test.** `TestNoEditClearsASharedAddress`.
