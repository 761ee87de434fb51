# Go programs reached no coordinator where a large TLS hello is dropped

**Found by** an independent tester (a model) of bad networks.

**How it showed.** Behind a middlebox that drops a hello of over 1,200 bytes, every call timed out. `GODEBUG=tlsmlkem=0` got it through.

**Cause.** Go's hello has a post-quantum key share, and coordinators take it, unlike [verifiers](big-hello.md).

**Fix.** The client sends its hello in pieces of 1,000 bytes, and keeps the share. On a cluster behind a filter of packets over 1,200 bytes, a call now gets through.

**What is left.** A middlebox that puts the pieces together and then refuses the hello still needs `GODEBUG=tlsmlkem=0`. A fallback to a small hello would pass it, but the
client cannot tell it from an attacker who wants to take that protection from an API key and its subjects. Go's TLS cannot offer the share only when asked.

**Cost.** One more write for each connection.

**Test.** `TestAPostQuantumHelloLeavesInSmallPieces` and `TestEveryConnectionSendsItsHelloInPieces`. `lab/known/big-hello-to-coordinators.sh` shows what is left.
