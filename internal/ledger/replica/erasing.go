package replica

import (
	"maps"
	"math"
	"slices"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// A coordinator chooses an erasure's last number before it proposes it. A verdict of the subject that was saved in between
// would stay whole, with an erased place as its origin of travel. Only the leader sees both in order, so it pauses the
// subject's saves, and then reads the tenant's head. An erasure that ends below that head conflicts. Its coordinator
// makes it again, and since the pause goes on, that one reaches the head however busy the subject is.
//
// A pause is only in the leader's memory, and vouches for nothing in another term.

// pauseLife covers a coordinator's second attempt. It matters only if that never comes.
const pauseLife = 10 * time.Second

// A pause keeps one subject's saves out of the log. It is used only in the node's turn.
type pause struct {
	term uint64
	ends time.Time
	// head is a number above which the subject has no verdict. It is the highest possible until that is known.
	head uint64
}

// pauses are kept by the subject's hash.
type pauses map[[32]byte]*pause

// holds reports whether the subject has had no save since the pause began.
func (p *pause) holds(term uint64) bool {
	return p != nil && p.term == term && time.Now().Before(p.ends)
}

// proposeCovering is propose for a coordinator's Txn with those removals. It conflicts unless its erasure covers every verdict of the subject.
func (e *engine) proposeCovering(request []byte, removals []entry.Removal) (store.Outcome, error) {
	i := slices.IndexFunc(removals, func(r entry.Removal) bool { return r.VoidsSaves })
	if i < 0 {
		return e.propose(entry.KindTxn, request)
	}
	erasure := &removals[i]
	p, err := e.newProposal(entry.KindTxn, request)
	if err != nil {
		return store.Outcome{}, err
	}
	conflicting, err := withFalseCondition(request)
	if err != nil {
		return store.Outcome{}, err
	}
	paused, head, err := e.pauseSubject(erasure)
	if err != nil {
		return store.Outcome{}, err
	}
	p.prepare = func() {
		paused.head = min(paused.head, head)
		if e.proposals.pauses[erasure.Subject] != paused || !paused.holds(e.status.Term) || erasure.UpTo < paused.head {
			p.payload = conflicting
		}
	}
	outcome, err := e.submit(p)
	if err == nil && outcome.Err == nil {
		e.post(func() { delete(e.proposals.pauses, erasure.Subject) })
	}
	return outcome, err
}

// pauseSubject begins a pause unless there is one, and returns the tenant's head once all earlier saves are applied.
func (e *engine) pauseSubject(erasure *entry.Removal) (paused *pause, head uint64, _ error) {
	ps, barrier := &e.proposals, newTimeProposal()
	e.post(func() {
		if paused = ps.pauses[erasure.Subject]; !paused.holds(e.status.Term) {
			paused = &pause{term: e.status.Term, ends: time.Now().Add(pauseLife), head: math.MaxUint64}
			ps.pauses[erasure.Subject] = paused
		}
		ps.pending = append(ps.pending, barrier)
	})
	if _, err := e.decided(barrier); err != nil {
		return nil, 0, err
	}
	last, err := e.store.Head(erasure.Tenant)
	return paused, last.Seq, e.failed(err)
}

// withFalseCondition returns a Txn that conflicts. It still goes through the log, which alone knows whether an earlier copy succeeded.
func withFalseCondition(request []byte) ([]byte, error) {
	_, id, err := entry.DecodeTxn(request)
	return entry.Txn{If: []entry.Cond{{Key: entry.VersionKey, Rev: math.MaxUint64}}}.Append(nil, id), err
}

// refusePaused takes the saves of paused subjects out of a request.
func (ps pauses) refusePaused(s *saveRequest, term uint64) {
	maps.DeleteFunc(ps, func(_ [32]byte, p *pause) bool { return !p.holds(term) })
	if len(ps) == 0 {
		return
	}
	s.undecided = slices.DeleteFunc(s.undecided, func(place int) bool {
		p := s.proposal(place)
		paused := ps[entry.SubjectHash(string(p.Tenant), string(p.Subject))] != nil
		if paused {
			s.results[place].Err = entry.ErrStale
		}
		return paused
	})
}
