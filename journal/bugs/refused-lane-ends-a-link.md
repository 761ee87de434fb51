# A lane that was refused ended a link that worked

- **Found by** a second reader, a model, in the code of [the lanes](../lanes.md). It was shown in fake time, with real links and certificates, and not on separate processes. **Fixed.**
- **Showed:** a replica is told a date that is far ahead. It keeps its connections, as it is meant to, but takes the certificate on a new one for expired. A link to it then reached 10 MB a second, and went down for as long as that date lasted.
- **Cause:** in TLS 1.3 the client's handshake is over before the server has judged its certificate. A lane took entries from then on. When the refusal came, those were lost, so the session was ended, and it could not be made again.
  0.8.0 did the same, but spread a link only on a long route.
- **Fix:** a connection counts as made once the replica has spoken on it. The first connection already waited for that.
- **Cost:** a new lane starts one round trip later. The old connections carry the load meanwhile.
- **Test:** `TestALinkOutlivesLanesThatAreRefused`.
