# One prover for apps, C and Java

`gobind` skipped `prover.Measure`, whose context, signer and lists it cannot bind. A model that played a sportsbook's engineer got 30 of 30 checks confirmed
with the Go prover through JNI, and 1 with the JDK's own Ed25519. So no other language gets a prover of its own. `prover/mobile` takes and gives JSON text,
the C library wraps that, and Java wraps the C library.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Which thread calls a C signer? | The caller's. That costs two wake-ups a signature, beside the milliseconds of a hardware key. A seed signs inside Go. | One of Go's, which JNI would have to attach and detach |
| Handles? | None: each call takes the key and a timeout | A handle can be used after it is freed |
| Java's JSON and JWT | Gson, and the JDK's Ed25519 | Debian has no JOSE library for Java |
| Android's attestation | The JDK's path validation, and Bouncy Castle's ASN.1 | Google's own library is not in Debian |
| `npm install` from git | The root package exports the SDK, and builds it in `prepare` | npm cannot install a folder of a repository |

`gobind` exits with 0 when it skips a function, so CI looks for its comment. Adding a function that returns `[][]byte` showed that comment in all three languages.

The attestation example is tested on chains that the test makes. Once, it also read the description in a Pixel 9 Pro's certificate, from the test data of `android/keyattestation`.
That chain had expired, so its path was not validated.

The example's day is played within 2 km of Colorado's border, with pauses. It runs in real time, so a step from Denver to the border would itself be impossible travel.
Its first expected output had exact lives of 16 and 52 s, and got 15 and 50: the age of the device's position comes off each.
