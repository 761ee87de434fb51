# The prover reached no verifier where a large TLS hello is dropped

**Found by** an independent tester (a model) of bad networks.

**How it showed.** With UDP blocked, and a middlebox that drops a hello of over 1,200 bytes, every check was `too_few_verifiers`.

**Cause.** Go offers a post-quantum key share by default, which verifiers never take.

**Fix.** The prover offers only the two curves that verifiers take.

**Cost.** None. Calls to coordinators keep the post-quantum share, and [send it in pieces](big-hello-to-coordinators.md).

**Test.** Every test of `prover/routes_test.go` that opens a WebSocket checks the hello.
