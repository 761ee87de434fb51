# Nonces that are drawn ahead

The Go prover [no longer does this](bugs/cloned-prover-reveals-key.md).

In 0.2.0 a nonce was a hash of the key's secret and random bytes. A test that repeated the random source, as a snapshot that is restored
twice does, got two answers with one nonce from checks 1.5 s apart, and worked the key out. The docs had claimed that only a copy made
within a check was a danger: the one-second life guards nonces that exist, and not those yet to be drawn.

| Option | |
|---|---|
| Sign as RFC 8032 does | Safe, and 17 µs slower: 1.7 km on every disc |
| Derive each from the challenge, verifier and number alone | Worse: whoever can hand a prover one challenge twice gets the key |
| **Those, the target's place, the time and new random bytes** | Reuse needs the same challenge, random source and clock |

The place counts because a hostile challenge can name one verifier twice. Each nonce serves only the probe that it was drawn for, so a
lost or skipped probe cannot shift them.

## As built

Signing counts as distance, and nearly all of it is making the signature's own secret nonce. So `prover.Measure` draws
those before its first hello. An answer then takes 4 µs in place of 21, which is 1.7 km less on every disc.

Two signatures with one nonce would reveal the key. So each nonce is for one probe, is wiped on use, and is dropped after a
second by either clock. An answer that has none is signed as in RFC 8032. The nonce is this SHA-512, modulo the group's order:

    "regioncheck nonce drawn ahead 2 " ‖ the key's prefix, as in RFC 8032 (32) ‖ new random bytes (32) ‖ Unix time in ns (8)
      ‖ challenge id (24) ‖ the target's index (1) ‖ the probe's number (1) ‖ the target's `id`
