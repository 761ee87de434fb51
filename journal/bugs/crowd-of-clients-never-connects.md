# A crowd of clients never connected to a starved coordinator

- **Found by** a developer (a model), in [a rehearsal on loopback](../peak-on-machines.md). Each coordinator had a sixth of a core and about 5,000 connections, whose handshakes timed out and began again for three minutes.
- **Cause,** by reading and a test: a client's handshake waited for its turn without limit. Once that line was longer than the 10 s of a handshake, each turn went to one that had timed out, and its client joined the line again. Nodes' handshakes already left it after 5 s.
- **Fix:** clients' handshakes do too.
- **Cost:** in a burst that needs 5 to 10 s, the last clients are refused and must try again, where they used to wait.
- **Test:** `TestACrowdOfClientsConnectsThoughItsHandshakesOutlastTheirTimeout`. 19 of 60 connected before, and now all do. The rehearsal was not played again, so it may have had other causes too.
