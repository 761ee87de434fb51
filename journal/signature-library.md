# The library for signatures

**Problem.** `internal/pki/sig` checks batches with the `curve` package of `curve25519-voi`. Its authors call that interface
unstable, and its last commit is from 2023. A fault in it could accept a false answer, and so shorten a round trip.

| Option | For | Against |
|---|---|---|
| `crypto/ed25519` | Maintained with Go | No batches, and its equation has no cofactor, so a batch built elsewhere could disagree with it |
| `filippo.io/edwards25519` | Maintained, with a stable interface | No AVX2, and no tables kept for a key |
| `curve25519-voi` | The fastest that is written in Go and its assembly | Unmaintained |
| An AVX-512 library | Halves the cost | Unaudited |

**Choice.** We keep `curve25519-voi` at a pinned version, behind `sig`, because signatures are half of a verifier's CPU.
`TestEdgeCasesAgreeWithASecondImplementation` writes the same rule on `filippo.io/edwards25519`, and compares the two, singly and
in batches of 2 to 900. The cases are keys and nonces of small and mixed order, every encoding that is not canonical, and scalars
that are zero, off by one or too large. They agreed on all of them at the first run.

**The way out.** `secondCheck` in that test is the whole rule in ten lines, and `Point.VarTimeMultiScalarMult` does a batch's sum.
Only `sig` would change. No stored signature depends on the library.
