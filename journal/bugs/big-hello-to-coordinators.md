# Go programs reach no coordinator where a large TLS hello is dropped

**Found by** an independent tester (a model) of bad networks. **Open.**

**How it shows.** Behind a middlebox that drops a hello of over 1,200 bytes, every call times out. `GODEBUG=tlsmlkem=0` gets it through.

**Cause.** Go's hello has a post-quantum key share, and coordinators take it, unlike [verifiers](big-hello.md).

**Why it is open.** Two cures were weighed, and neither was built. With a fallback to a small hello, whoever can drop a packet could take that protection from any client's
API key and subjects. A hello that offers the share only when asked would be small, but Go's TLS cannot send one.

**Test.** `lab/known/big-hello-to-coordinators.sh` is expected to fail.
