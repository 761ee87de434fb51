# A cloned machine could reveal the Go prover's key

**Found by** the developer (a model) of [nonces that are drawn ahead](../nonces.md), who documented it.

**How it showed.** By reading. A machine's memory is copied after a check has begun, and both copies answer different probes. Their signatures share a nonce, and anyone who sees both can work out the private key.

**Cause.** By default the prover drew each signature's nonce before its message was known.

**Fix.** The shortcut is deleted, and the prover signs as RFC 8032 does. No program can tell that it has been cloned, so no guard could have made it safe.

**Cost.** By the figures in that entry, an answer takes 21 µs in place of 4, which is 1.7 km on every disc. The lab's links still add 4 µs.

**The browser.** Its `signing: "script"` drew nonces ahead too. That was all that the option gained, and it needed a key that scripts could read. So the option is deleted, with its curve library.
A page that used it gets the default key. By [the measurements](../real-provers.md), it confirms about 5 fewer bettors in 100 in Chromium, and 11 in Firefox.

**Tests.** `TestAnAnswersSignatureDependsOnlyOnTheKeyAndTheMessage`, and "every answer is signed by WebCrypto" in the TypeScript package's `prover.test.ts`.
