# P-256 keys, and keys that sign slowly

A phone's secure hardware holds P-256 keys and takes milliseconds to sign. A model that played a sportsbook's engineer found that a key
which signs in 10 ms was placed within 5,559 km, where its own time accounts for 1,030. The probes of all verifiers queued for the one key.

## Turns

| Option | A 10 ms key near its verifiers | On a 60 ms link, with six verifiers (simulated time) |
|---|---|---|
| All at once, as before | 5,559 km | Not run |
| Subtract the signing time | Not built: a cheater's key signs faster, and keeps the difference | |
| Always in turn | 1,729, 1,680 and 1,817 km | 1,620 ms, by arithmetic, which misses the 1 s of a check |
| Together while the key is busy a third of the time | Not run | 837 ms |
| **Together while it is busy half the time** | 1,433, 1,566 and 1,806 km | Under 700 ms, and every bound is one trip and one signature |

The distances are the best of three checks, in three runs on three busy cores, with a signer that sleeps for 10 ms. The aim was 1,300 km, which neither row reached there.
The rule needs no threshold for "slow": a key that takes 50 µs still calls all verifiers at once. A proof of data already took turns, and shares the code.

The prover learns the signing time from the quicker of two trial signatures, since the first may wake the hardware. The trial also finds a
signer that does not match its public key, before any pass is spent. An `ed25519.PrivateKey` has no trial.

## The key's form

A compressed point has 33 bytes, and hellos, passes, reports, records and packs have room for 32. So the point's x takes those 32, and its first byte goes in
spare bits of the pass's flags, under the tag, and in the challenge's extra terms. A check with an Ed25519 key keeps every byte. Two other ways were not built: a wider field needs a new version of
each format, and a hash in the field leaves the key to be stored a second time.

A prover must not choose the form, or the same bytes would be two keys. A report does not sign the form, but it signs the challenge's id, which hashes it.
Verifiers of 0.5.1 ignore those bits, so such asks are refused until cluster version 2. ECDSA cannot be checked in a batch, so a proof of data, with its 32 signatures, takes only Ed25519.
What P-256 costs a verifier at the peak has not been measured.
