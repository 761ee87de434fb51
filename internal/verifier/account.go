package verifier

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

// An account is all that the engine holds for one cell.
//
// Cells do not trust each other, and whoever has stolen one can issue any pass under its key. So:
//
//   - A hello or a roll call belongs to the account whose key made its tag. No packet names a cell.
//   - Exchanges are kept by account. A pass that repeats another cell's challenge id neither spends that cell's pass nor
//     fetches its report.
//   - A report is signed with its own account's key, and so counts in no other cell.
//   - Memory and time run out only for a cell that has more than its share.
//
// The first group of fields never changes. The engine's lock guards the rest.
type account struct {
	name    string
	signer  *sig.Signer
	run     uint64
	passKey wire.PassKey
	passes  *wire.PassIssuer
	rollKey wire.RollKey
	// stalled asks for a beat once a stall or a rush is noticed.
	stalled chan struct{}

	untold         bool          // no beat has been made since the last stall
	beatInterval   time.Duration // what the last beat promised
	awakeUntil     time.Duration // after that it is beat.Status.Resting
	resting        bool          // as the last beat said
	stopping       bool
	voidUntil      time.Duration // one of its coordinators has seen the clock lose time before then
	begun, refused uint64        // as beats tell them
	share          *share

	open     map[wire.ChallengeID]*exchange
	timeouts calendar // of open
	spent    spent
}

func (a *account) urgeBeat() {
	select {
	case a.stalled <- struct{}{}:
	default:
	}
}

// stayAwake ends any rest at once, and allows none until that time.
func (a *account) stayAwake(until time.Duration) {
	if a.resting {
		a.urgeBeat()
	}
	a.awakeUntil = max(a.awakeUntil, until)
}

// join opens an account with a fresh run and pass key.
func (e *engine) join(name string, signer *sig.Signer) *account {
	var run [8]byte
	var key wire.PassKey
	_, _ = rand.Read(run[4:]) // It never fails. Four bytes are enough, and every record stores the runs of its verifiers.
	_, _ = rand.Read(key[:])
	a := &account{
		name: name, signer: signer, run: binary.BigEndian.Uint64(run[:]),
		passKey: key, passes: wire.NewPassIssuer(key), rollKey: key.RollKey(),
		stalled: make(chan struct{}, 1),
		share:   new(share),
		open:    map[wire.ChallengeID]*exchange{},
		spent:   newSpent(),
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.accounts = append(e.accounts, a)
	e.load.shares = append(e.load.shares, a.share)
	return a
}

// stop refuses the account's new exchanges from now on, and returns how many are open.
func (e *engine) stop(a *account) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	a.stopping = true
	return len(a.open)
}

// leave forgets the account, which voids its passes.
func (e *engine) leave(a *account) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.accounts = slices.DeleteFunc(e.accounts, func(other *account) bool { return other == a })
	e.load.shares = slices.DeleteFunc(e.load.shares, func(other *share) bool { return other == a.share })
}

// void counts a loss of time as a stall, but only for the cell whose coordinator saw it.
func (e *engine) void(a *account, until time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	a.voidUntil = max(a.voidUntil, min(until, e.now))
}

// stalledUntil is beat.Status.StalledUntil.
func (e *engine) stalledUntil(a *account) time.Duration {
	return max(e.watch.stalledUntil, a.voidUntil)
}

// status looks at the clocks first, so that the beat after a stall tells of it.
func (e *engine) status(a *account) beat.Status {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.look(never)
	a.untold = false
	e.untold.Store(slices.ContainsFunc(e.accounts, func(other *account) bool { return other.untold }))
	status := beat.Status{
		Run: a.run, PassKey: a.passKey, Key: a.signer.Public(),
		Clock: e.now, StalledUntil: e.stalledUntil(a),
		Busy: e.load.steadyBusy(a.share), Exchanges: a.begun, Refused: a.refused,
		Stopping: a.stopping, Unstamped: e.counts.stamps.missing(e.unfiltered),
	}
	a.beatInterval = status.Interval()
	a.resting = e.now >= a.awakeUntil
	status.Resting = a.resting
	return status
}

// held counts the exchanges of all accounts.
func (e *engine) held() (open, remembered int) {
	for _, a := range e.accounts {
		open += len(a.open)
		remembered += a.spent.len()
	}
	return open, remembered
}

// hasRoom reports whether there is memory for another exchange. An account may use whatever is free, and always its
// equal part. So all together hold less than twice the limits.
func (e *engine) hasRoom(a *account) bool {
	fits := func(own, all, limit int) bool { return all < limit || own < limit/len(e.accounts) }
	open, remembered := e.held()
	return fits(len(a.open), open, maxOpen) && fits(a.spent.len(), remembered, maxRemembered)
}

// openPass returns a hello's pass and the account that it was issued for, or nil.
func (e *engine) openPass(hello *wire.Packet) (*account, wire.Pass) {
	for _, a := range e.accounts {
		if pass, ok := a.passes.Open(hello, a.run); ok {
			return a, pass
		}
	}
	return nil, wire.Pass{}
}

// exchangeWith returns the peer's open exchange for the challenge, or nil.
func (e *engine) exchangeWith(from peer, id wire.ChallengeID) *exchange {
	for _, a := range e.accounts {
		if x := a.open[id]; x != nil && x.peer == from {
			return x
		}
	}
	return nil
}
