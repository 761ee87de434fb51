# A cloned machine could reveal the Go prover's key

**Found by** the developer (a model) of [nonces that are drawn ahead](../nonces.md), who documented it.

**How it showed.** By reading. A machine's memory is copied after a check has begun, and both copies answer different probes. Their signatures share a nonce, and anyone who sees both can work out the private key.

**Cause.** By default the prover drew each signature's nonce before its message was known.

**Fix.** The shortcut is deleted, and the prover signs as RFC 8032 does. No program can tell that it has been cloned, so no guard could have made it safe.

**Cost.** By the figures in that entry, an answer takes 21 µs in place of 4, which is 1.7 km on every disc. The lab's links still add 4 µs.

**What is left.** The browser's `signing: "script"`, which is off by default and exists to trade the key's safety for speed, still draws nonces ahead.

**Test.** `TestAnAnswersSignatureDependsOnlyOnTheKeyAndTheMessage`.
