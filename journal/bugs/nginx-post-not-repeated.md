# Behind nginx, some changes got the 503 of a coordinator that was not ready

**Found by** an independent tester (a model) of the clients, in what [an earlier fix](agents-behind-nginx.md) left.

**How it showed.** A change with no `Idempotency-Key`, or of over 10 KB, got retry-later although another coordinator was ready.

**Cause.** nginx cannot tell that 503 from one whose change may have been made, so it may repeat only a change that has a key. To repeat a large one it would have to keep
the body before any API key has been checked.

**Fix.** Before such a change nginx calls `/v1/ready` on each coordinator in turn, and then sends the change once, unbuffered, to the first that is ready. If none is, any gets it.
On a cluster, uploads of 3 MB and changes with no key all succeeded with one coordinator cut from the ledger, and with one frozen.

nginx no longer sends `Connection: close` with it. With that, a coordinator that refused a change early sometimes hung up under the body, and the caller got a 502.

**Cost.** One more connection for each such change. Operators must copy the new file, which needs nginx's `auth_request` module.

**Test.** `.ci/nginx`, with a balancer one of whose servers answers 503.
