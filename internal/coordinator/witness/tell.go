package witness

import (
	"context"

	"regioncheck/internal/base/sleep"
)

// Notes reach the verifiers about once a second. Verifiers that changed sides in that time would vouch for two ledgers.
// So where their word matters, a coordinator does not serve until they have its mark.

// TellHalf follows a coordinator's first reply from the ledger. If half of the verifiers were its only witness, it returns once
// as many have its mark. The other coordinators are at addrs.
func (b *Book) TellHalf(ctx context.Context, addrs []string) {
	for asks := 1; b.halfOf.Load() > 0; asks++ {
		b.signMark()
		verifiers := b.witnesses()
		told := len(verifiers) - len(b.fleet.Silent(ctx, verifiers))
		if 2*told >= min(len(verifiers), int(b.halfOf.Load())) || b.heardCoordinator.Load() || sleep.For(ctx, witnessPause) != nil {
			return
		}
		if asks%witnessAsks == 0 {
			b.warnOfNoWitness()
		}
		b.AskAll(ctx, addrs)
	}
}

// signMark has the next call to each verifier carry the latest mark.
func (b *Book) signMark() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sign(topicMark, b.cfg.Marks.Mark(), 0)
}
