# A slot got a second challenge

**Found by** the outside check, and again by an independent tester (a model) of the clients' record.

**How it showed.** A server had two verdicts in one slot after all replicas were restarted, or after `fresh_seconds` was changed. Release 0.4.0 had weakened the outside check to allow the first.

**Cause.** A slot's id depends on the epoch, the border and two settings, and its moment on the sealing key.

**Fix.** The catalog notes those terms and when they changed. A challenge is given out only if they are older than its moment, and a slot keeps the sealing key that it began with. The outside check is strict again.

**Cost.** A slot whose moment comes just before such a change, or [within 1 s after](borders-cost-slots.md) a new border or setting, may be lost. That counts as missed, except at a new epoch, which is now recorded as an outage.

**Test.** `TestNoChangeOfTermsGivesASlotASecondChallenge` and `TestASlotKeepsItsMomentWhenTheSealingKeyIsReplaced`.
