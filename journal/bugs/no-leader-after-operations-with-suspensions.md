# Three replicas elected nobody after operations with suspensions

- **Found by** seed 22898 of the simulation of operations with suspensions, at fd569c64. **Fixed.** Nothing was lost.
- **Showed:** after a force under faults, all three replicas ran and waited for no answer. One had the whole log, and nobody was elected.
- **Cause:** damage had set that replica's commit index back to before its promotion, so it took itself for a learner. It would have applied the known view's entry, but that was a suspension which the force had given up.
- **Fix:** in a force's term, a replica with no vote applies what its peers are known to have committed. The force keeps those entries anyway.
- **Test:** `TestTheBestLogOfAForceAppliesItsOwnPromotion`.
