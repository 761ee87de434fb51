# The console loses a verdict's link, and cannot find a subject with spaces

**Found by** the tester of the console, a model, in Chromium.

**How it shows.** A verdict's link is gone after a sign-in with a new key, or once an admin chooses its tenant. A subject that begins or ends with a space is never found.

**Cause.** A sign-out emptied every address, since a search may name a subject. The choice of a tenant dropped the rest of the address. The form trimmed every field.

**Fix.** A verdict's link names no subject, and is kept. So is a link that lacked only its tenant. Subjects and contexts are searched as typed, and an empty result points out a space at either end.

**Tests.** In `sdk/typescript/test`: "a subject with spaces is found, and its verdict's link outlasts a new key and the choice of a tenant".
