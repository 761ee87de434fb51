# A dry run passes a removal that the real run cannot make

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** The plan leaves out the only coordinator in `REGIONCHECK_URL`. `apply --dry-run` succeeds. The real run says that a coordinator cannot remove itself, and was still trying after six minutes.

**Cause.** Only the coordinator knows that rule, and `apply` takes its refusal for one that will pass.

**Fix.** Both runs refuse, before any change, a plan that removes the coordinator at every URL. A URL that is no coordinator's own address or host may be a load balancer's, so that is still tried, until `--wait` ends.

**Cost.** None.

**Test.** `TestAPlanCannotRemoveEveryCoordinatorThatItIsSentTo`.
