# Behind nginx, some changes get the 503 of a coordinator that is not ready

**Found by** an independent tester (a model) of the clients. **Open**, for what [the fix](agents-behind-nginx.md) left.

**How it shows.** A change with no `Idempotency-Key`, or of over 10 KB, gets retry-later although another coordinator is ready.

**Cause.** nginx cannot tell that 503 from one whose change may have been made, so it may repeat only a change that has a key. To repeat a large one it would have to keep
the body, on its disk or in its memory, before any API key has been checked.

**Test.** `lab/known/nginx-post-not-repeated.sh` is expected to fail.
