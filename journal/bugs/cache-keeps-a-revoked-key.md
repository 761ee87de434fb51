# A cache before the published keys hid a revocation from gates

**Found by** the author of [the idle gate's fix](idle-gate-keeps-a-revoked-key.md) by reading, and shown with nginx by a second reader (both models).

**How it showed.** A proxy that caches what it may still listed a signing key 65 s after its revocation. Gates behind it would take that key for up to six minutes, though no fetch failed.

**Cause.** `/v1/keys` let any cache keep it for five minutes.

**Fix.** It is marked `private`, so only its caller may keep it.

**Cost.** A proxy passes on every fetch, which is two a minute for each gate.

**Test.** `TestNoSharedCacheMayKeepThePublishedKeys`.
