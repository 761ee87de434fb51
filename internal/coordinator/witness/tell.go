package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/protocol/beat"
)

// Notes reach the verifiers about once a second. Verifiers that changed sides in that time would vouch for two ledgers.
// So where their word matters, a coordinator does not serve until they have its mark.
//
// It must also read their marks after that, since two that start together have each read them before the other had written. So a
// verifier's receipt says that the mark is on its disk, and brings all the others that it has by then. Of two coordinators, the
// one whose mark came second gets the first one's with its receipt. Before cluster version 5 there is only a roll call.

// TellAtStart follows a coordinator's first reply from the ledger. If a quorum of the verifiers was its only witness, it returns
// once a quorum has its mark. The other coordinators are at addrs.
func (b *Book) TellAtStart(ctx context.Context, addrs []string) {
	if b.quorumOf.Load() > 0 {
		b.tell(ctx, addrs, int(b.quorumOf.Load()), 0)
	}
	b.toldAtStart.Store(ctx.Err() == nil)
}

// hasYetToTell keeps two coordinators that start together from taking each other's word in place of the verifiers'.
func (b *Book) hasYetToTell() bool { return b.quorumOf.Load() > 0 && !b.toldAtStart.Load() }

// TellNewHistory follows the first reply of a ledger that has been forced or restored. It returns once a quorum of the
// verifiers has this coordinator's mark, or another coordinator shows that it serves.
func (b *Book) TellNewHistory(ctx context.Context, addrs []string) {
	if !b.oneWillDo() {
		b.tell(ctx, addrs, len(b.witnesses()), b.vouchings.Load()) // Those so far may be for the history before.
	}
}

// tell counts no more than so many verifiers. Any others have been enrolled since. It ignores the first vouchings of other coordinators.
func (b *Book) tell(ctx context.Context, addrs []string, most int, ignored int64) {
	b.signMark()
	serial := b.receipts.begin()
	for asks := 1; ; asks++ {
		verifiers := b.witnesses()
		enough := quorum(min(len(verifiers), most))
		var told bool
		if beat.Receipts.On(b.cfg.Identity.Version.Active()) {
			told = b.leaveForReceipts(ctx, verifiers, enough, serial)
		} else {
			told = b.leaveByRollCall(ctx, verifiers, enough)
		}
		if told || b.vouchings.Load() > ignored || ctx.Err() != nil {
			return
		}
		if asks%witnessAsks == 0 {
			b.warnOfNoWitness()
		}
		b.AskAll(ctx, addrs)
	}
}

// leaveByRollCall reports whether enough of the verifiers have the mark, and pauses if not.
func (b *Book) leaveByRollCall(ctx context.Context, verifiers []string, enough int) bool {
	if len(verifiers)-len(b.fleet.Silent(ctx, verifiers)) >= enough {
		return true
	}
	_ = sleep.For(ctx, witnessPause) // The caller sees why it ended.
	return false
}

// leaveForReceipts reports whether enough of the verifiers have given theirs, within a pause or before.
func (b *Book) leaveForReceipts(ctx context.Context, verifiers []string, enough int, serial uint64) bool {
	b.fleet.AskForReceipts(b.receipts.lacking(verifiers, serial), serial)
	pause := time.After(witnessPause)
	for len(verifiers)-len(b.receipts.lacking(verifiers, serial)) < enough {
		select {
		case <-b.receipts.news:
		case <-pause:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// receipts has the serial of each verifier's latest. One stands for all before it, since a coordinator's mark only moves on.
type receipts struct {
	// news only hastens a wait, which also ends by itself.
	news chan struct{}

	mu     sync.Mutex
	serial uint64
	latest map[string]uint64
}

// begin returns a serial that no receipt has yet.
func (r *receipts) begin() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serial++
	return r.serial
}

func (r *receipts) lacking(verifiers []string, serial uint64) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(verifiers), func(name string) bool { return r.latest[name] >= serial })
}

// HearReceipt follows the Read of the notes that came before it.
func (b *Book) HearReceipt(verifier string, serial uint64) {
	r := &b.receipts
	r.mu.Lock()
	defer r.mu.Unlock()
	if serial <= r.serial {
		r.latest[verifier] = max(r.latest[verifier], serial)
	}
	select {
	case r.news <- struct{}{}:
	default:
	}
}

// signMark has the next call to each verifier carry the latest mark.
func (b *Book) signMark() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sign(topicMark, b.cfg.Marks.Mark(), 0)
}
