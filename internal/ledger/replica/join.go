package replica

import (
	"slices"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/protocol/wire"
)

// A hedge arrives while its original is on its way through the log. So does a repeat at a new leader, which has yet to apply the
// last one's entries. Such a duplicate is joined: it is left out of its entry, but its request still waits for that entry.
//
// Its answer is the one that the log would have given. The original is in that entry or an earlier one, so it is applied by then, and
// the store is asked for the challenge's verdict as for any repeat. If there is none, the original was refused, and the duplicate
// goes into the log after all. So a wrong guess here costs bytes or time, and the first verdict still wins when an entry is applied.
//
// It would be quicker to answer with the original's entry, but not safe. Only one that was proposed after the duplicate came shows
// that this replica still led then, and so that no later leader has erased the verdict.

// originals are the challenges in the entries that this leader has proposed, and not yet applied. They are used only in the node's turn.
type originals map[wire.ChallengeID]struct{}

// join moves a request's duplicates out of its undecided saves, which are about to go into an entry. The leader
// applies an entry before it forgets its originals, so none is missed in between.
func (e *engine) join(s *saveRequest) {
	inLog := e.proposals.originals
	s.undecided = slices.DeleteFunc(s.undecided, func(place int) bool {
		id := s.results[place].Saved.ID
		if id == (wire.ChallengeID{}) { // A dummy is meant to load the log.
			return false
		}
		_, onItsWay := inLog[id]
		_, inherited := e.proposals.inherited[id]
		if !s.alone && (onItsWay || inherited || e.store.ProbablyHas(id)) {
			s.joined = append(s.joined, place)
			return true
		}
		inLog[id] = struct{}{}
		return false
	})
}

// followInherited comes before a leader proposes.
func (e *engine) followInherited() {
	ps, payloads := &e.proposals, e.node.TakeInheritedSaves()
	if ps.appliedTerm == e.status.Term {
		ps.inherited = nil
		return
	}
	if payloads != nil {
		ps.inherited = originals{}
	}
	var p entry.Logged
	for _, rest := range payloads {
		for len(rest) > 0 {
			size, err := p.Read(entry.KindSave, rest)
			if err != nil {
				break // The applier reports that.
			}
			ps.inherited[p.ID], rest = struct{}{}, rest[size:]
		}
	}
}

// forget is for a request whose entry is applied or given up.
func (o originals) forget(s *saveRequest) {
	for _, place := range s.undecided {
		delete(o, s.results[place].Saved.ID)
	}
}

// settleJoined reports whether each joined save's challenge has a verdict. If not, it sees to the request's reply.
func (e *engine) settleJoined(s *saveRequest, lookups *store.Lookups) bool {
	joined := s.joined
	s.joined, s.undecided, s.alone = nil, nil, true
	for _, place := range joined {
		taken, err := lookups.Has(s.results[place].Saved.ID)
		if err != nil {
			s.reply(nil, e.failed(err))
			return false
		}
		if !taken {
			s.undecided = append(s.undecided, place)
		}
	}
	if len(s.undecided) == 0 {
		return true
	}
	e.proposeSaves(s)
	return false
}
