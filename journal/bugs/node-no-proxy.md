# The Node client ignored the usual forms of NO_PROXY

**Found by** an independent tester (a model) of the clients.

**How it showed.** With `NO_PROXY=corp.test` or `10.0.0.0/8`, Node went to the proxy where Go and curl did not.

**Cause.** The library `proxy-from-env` needs a leading dot for subdomains, and knows no prefixes or bare IPv6 addresses.

**Fix.** The client matches by Go's rules, with Node's `BlockList` for addresses. The library is gone.

**Cost.** A short matcher of our own.

**Test.** `proxy.test.ts`.
