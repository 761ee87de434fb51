# A customer's statement listed when another came and went

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** The statement that the host made for acme listed beta's label as edits. So did acme's own, once the server was erased.

**Cause.** Other labels were hidden only from a held key. An erased version has no labels, so each of its edits was listed.

**Fix.** Every statement with a label hides them. It lists an erased server's edit only if what is left of the versions shows a change. Marking versions at their erasure would need a new format, and miss those that are erased already.

**Cost.** A label's statement no longer lists an erased server's edits of only its site or expected addresses. They read "not recorded" before.

**Test.** `TestNoStatementForALabelListsAnotherCustomersComingAndGoing`.
