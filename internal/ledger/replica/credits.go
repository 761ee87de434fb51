package replica

import (
	"context"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/credit"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

const (
	// longestRehearsal ends one whose followers do not answer. It then shows nothing.
	longestRehearsal = 5 * time.Second
	// largestPadding is in bytes.
	largestPadding = 16 << 10
)

// grant answers a coordinator's claim.
func (e *engine) grant(_ *call, request []byte) (reply []byte, err error) {
	claim, err := rpc.DecodeClaim(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	e.turn.Lock()
	defer e.turn.Unlock()
	if !e.status.Leader {
		return nil, elsewhere(consensus.ErrNotLeader)
	}
	return rpc.EncodeGrant(e.proposals.bank.Grant(time.Now(), claim)), nil
}

// tickCredits tells a leader's bank what waits, and starts any rehearsal that it wants. It needs the turn.
func (e *engine) tickCredits() {
	if !e.status.Leader {
		return
	}
	bank, now := e.proposals.bank, time.Now()
	bank.Tick(now, e.proposals.heldBack())
	needed := e.status.View.Quorum() - 1
	if needed == 0 {
		return
	}
	rehearsal := bank.Rehearsal(now)
	if rehearsal == nil {
		return
	}
	var followers []*rpc.Link
	for _, name := range e.status.View.Voters() {
		if link := e.peers.all()[name]; link != nil && !e.node.Fed(name) {
			followers = append(followers, link)
		}
	}
	term := e.status.Term
	e.users.Go(func() {
		if !rehearse(e.ctx, rehearsal, followers, needed) {
			return
		}
		e.post(func() {
			if e.status.Leader && e.status.Term == term {
				bank.Rehearsed(rehearsal)
			}
		})
	})
}

// rehearse sends padded pings the way that entries go. Each is done once so many followers have answered it.
// It reports whether the rehearsal came to its end.
func rehearse(ctx context.Context, r *credit.Rehearsal, followers []*rpc.Link, needed int) bool {
	ctx, cancel := context.WithTimeout(ctx, longestRehearsal)
	defer cancel()
	padding, done := make([]byte, largestPadding), make(chan credit.Flight)
	for !r.Over(time.Now()) {
		for r.HasRoom() {
			piece := padding[:min(r.Piece(), largestPadding)]
			flight, answers := r.Send(time.Now(), len(piece)), new(atomic.Int64)
			for _, link := range followers {
				go func() {
					if _, err := link.Call(ctx, nil, rpc.KindPing, piece); err == nil && answers.Add(1) == int64(needed) {
						select {
						case done <- flight:
						case <-ctx.Done():
						}
					}
				}()
			}
		}
		select {
		case flight := <-done:
			r.Answer(time.Now(), flight)
		case <-ctx.Done():
			return false
		}
	}
	return true
}
