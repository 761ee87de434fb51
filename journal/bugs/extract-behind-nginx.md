# Large extracts failed behind nginx after a force

**Found by** an independent tester (a model) of the clients.

**How it showed.** `audit export --region` got `414 Request-URI Too Large` on every try.

**Cause.** 500 proofs were asked for in one URL. With the long sequence numbers that follow a force, that is over nginx's 8 KiB.

**Fix.** The client keeps such a URL to about 6,000 bytes. The packaged configuration takes 16 KiB, for other clients.

**Cost.** Up to twice as many requests for proofs.

**Test.** `TestProofsAreAskedForInURLsThatAProxyTakes`, and `.ci/nginx`.
