# A challenge expired a third of a second after it was issued

- **Found by** a tester (a model), in [the last check of 0.8.0](../last-check-0.8.0.md), at 14c89d71. **Open.** It costs an ask, and loses nothing: the log has no verdict of it.
- **Shows:** six submissions, at all three coordinators, got `challenge_expired` though no epoch had begun since their ask. The four that the checker printed were of a challenge that was 0.3 s old.
- **The run:** the leader l1 and the coordinator c2 were cut off together. l2 and l3 restarted, which began an epoch. The cut healed 3 s later, and l1 took a snapshot from before that epoch.
  1.7 s after the healing the leader l2 was killed. c2 issued the challenge about 10 ms after that, and l1 caught up 30 ms later.
- **Cause:** not established. A guess from reading: `Client.hear` in `internal/ledger/client.go` takes the ledger's time from a relay as it does from the leader. If c2 relayed through l1, it may have heard the old epoch, or none.
- **Tried:** 20 times, half of them at 2fd0fb76, a coordinator alone was cut off while all replicas restarted. It then returned and was asked 250 times a second, while the leader was killed. No challenge expired early.
  Those tries had no replica that was cut off with it, so they do not test the guess.
- **Test:** none.
