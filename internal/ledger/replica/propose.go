package replica

import (
	"slices"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

const (
	// Saves gather while the window is full, and for entryGap after an entry was made,
	// unless they come to entryBytes. An entry costs as much CPU as dozens of saves.
	entryGap        = 3 * time.Millisecond
	entryBytes      = 256 << 10
	entriesInFlight = 32
)

// A proposal is a request's share of an entry.
type proposal struct {
	kind    entry.Kind
	payload []byte
	count   int    // of the saves in payload
	epoch   uint64 // of those saves
	done    chan decision
}

type decision struct {
	outcome store.Outcome
	err     error
}

// newTimeProposal returns a proposal that only moves the ledger's time.
func newTimeProposal() *proposal {
	return &proposal{kind: entry.KindSave, done: make(chan decision, 1)}
}

// proposals are those that a leader has taken and not yet answered. The loop owns them.
type proposals struct {
	pending  []*proposal
	proposed map[entry.Position][]*proposal
	lastAt   time.Time // when the last entry was made
	timer    *time.Timer
	// window is how many entries may be on their way: one, and as many as a round trip to a majority holds.
	window int
	// appliedTerm is that of the last entry applied.
	appliedTerm uint64
	epoch       *newEpoch
}

// propose returns the outcome of a command once it is applied.
func (e *engine) propose(kind entry.Kind, payload []byte) (store.Outcome, error) {
	return e.submit(&proposal{kind: kind, payload: payload})
}

func (e *engine) submit(p *proposal) (store.Outcome, error) {
	if e.full() {
		return store.Outcome{}, errNoRoom
	}
	p.done = make(chan decision, 1)
	e.post(func() { e.proposals.pending = append(e.proposals.pending, p) })
	return e.decided(p)
}

func (e *engine) decided(p *proposal) (store.Outcome, error) {
	d, err := await(e, p.done)
	if err == nil {
		err = elsewhere(d.err)
	}
	return d.outcome, err
}

// proposePending makes entries of what is due. Saves share an entry; anything else has its own.
func (e *engine) proposePending() {
	ps := &e.proposals
	if e.status.Leader && !e.keepEpoch() {
		return
	}
	ps.refuseIfStalled()
	ps.turnAway(e.store.Applied().Epoch)
	for len(ps.pending) > 0 && len(ps.proposed) < entriesInFlight {
		kind, n, size := ps.pending[0].kind, 1, len(ps.pending[0].payload)
		for ; kind == entry.KindSave && size < entryBytes && n < len(ps.pending) && ps.pending[n].kind == kind; n++ {
			size += len(ps.pending[n].payload)
		}
		if roomy := kind == entry.KindSave && size < entryBytes && n == len(ps.pending); roomy && !ps.due() {
			return
		}
		ps.lastAt = time.Now()
		sharing := ps.pending[:n:n]
		ps.pending = append([]*proposal(nil), ps.pending[n:]...)
		data := entry.Command{Kind: kind, TimeMs: e.clock.NowMs()}.Append(make([]byte, 0, entry.HeaderSize+size))
		for _, p := range sharing {
			data = append(data, p.payload...)
		}
		at, err := e.node.Propose(data)
		ps.track(at, err, sharing...)
	}
}

// turnAway has saves sent again if their epoch ended while they waited.
func (ps *proposals) turnAway(epoch uint64) {
	ps.pending = slices.DeleteFunc(ps.pending, func(p *proposal) bool {
		late := p.count > 0 && p.epoch != epoch
		if late {
			p.done <- decision{err: errNewEpoch}
		}
		return late
	})
}

// due reports whether an entry that is not full should go. If only time stands in the way, it sets the timer.
func (ps *proposals) due() bool {
	if len(ps.proposed) >= max(ps.window, 1) {
		return false
	}
	wait := entryGap - time.Since(ps.lastAt)
	if wait > 0 {
		ps.timer.Reset(wait)
	}
	return wait <= 0
}

func (ps *proposals) track(at entry.Position, err error, sharing ...*proposal) {
	if err != nil {
		for _, p := range sharing {
			p.done <- decision{err: err}
		}
		return
	}
	ps.proposed[at] = sharing
}

func (ps *proposals) applied(at entry.Position, outcome store.Outcome) {
	rest := outcome.Results
	for _, p := range ps.proposed[at] {
		outcome.Results, rest = rest[:p.count], rest[p.count:]
		p.done <- decision{outcome: outcome}
	}
	delete(ps.proposed, at)
	ps.appliedTerm = at.Term
}

// abandon sends every proposer to the next leader. Their entries may yet be committed.
func (ps *proposals) abandon() {
	for at, sharing := range ps.proposed {
		ps.track(at, consensus.ErrNotLeader, sharing...)
	}
	clear(ps.proposed)
}
