# A node's certificate, without its key, escaped the share for strangers

**Found by** a second reader (a model) of [that share](strangers-use-all-files.md), by reading. A test over loopback shows it. It was not tried on a whole node.

**Cause.** A connection left the share in TLS's `VerifyConnection`, which runs before the client has proved its key. Nodes show their certificates to any caller. So a stranger could send one and stall, and hold any number of files for 10 s each.

**Fix.** It leaves the share when its handshake has ended.

**Test.** `TestACertificateWithoutItsKeyIsStillAStrangers`.
