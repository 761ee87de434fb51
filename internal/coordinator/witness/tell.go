package witness

import (
	"context"

	"regioncheck/internal/base/sleep"
)

// Notes reach the verifiers about once a second. Verifiers that changed sides in that time would vouch for two ledgers.
// So where their word matters, a coordinator does not serve until they have its mark.

// TellAtStart follows a coordinator's first reply from the ledger. If a quorum of the verifiers was its only witness, it returns
// once a quorum has its mark. The other coordinators are at addrs.
func (b *Book) TellAtStart(ctx context.Context, addrs []string) {
	if b.quorumOf.Load() > 0 {
		b.tell(ctx, addrs, int(b.quorumOf.Load()), 0)
	}
}

// TellNewHistory follows the first reply of a ledger that has been forced or restored. It returns once a quorum of the
// verifiers has this coordinator's mark, or another coordinator shows that it serves.
func (b *Book) TellNewHistory(ctx context.Context, addrs []string) {
	if !b.oneWillDo() {
		b.tell(ctx, addrs, len(b.witnesses()), b.vouchings.Load()) // Those so far may be for the history before.
	}
}

// tell counts no more than so many verifiers. Any others have been enrolled since. It ignores the first vouchings of other coordinators.
func (b *Book) tell(ctx context.Context, addrs []string, most int, ignored int64) {
	for asks := 1; ; asks++ {
		b.signMark()
		verifiers := b.witnesses()
		told := len(verifiers) - len(b.fleet.Silent(ctx, verifiers))
		if told >= quorum(min(len(verifiers), most)) || b.vouchings.Load() > ignored || sleep.For(ctx, witnessPause) != nil {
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
