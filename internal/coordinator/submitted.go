package coordinator

import (
	"encoding/binary"
	"errors"
	"sync"

	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/wire"
)

const (
	// maxWaiting bounds the memory of submissions that wait for the ledger.
	maxWaiting = 50_000
	// delivered is the bit that a mark lacks while its verdict is owed.
	delivered = 2
)

// submitted tells a challenge's first submission to this coordinator from its repeats.
type submitted struct {
	mu      sync.Mutex
	waiting map[wire.ChallengeID]*pending
	// answered marks challenges that the ledger has answered for. One that loses its slot is only judged again.
	answered [1 << 17]uint32
}

func (s *submitted) slot(id wire.ChallengeID) (slot *uint32, mark uint32) {
	hash := binary.BigEndian.Uint64(id[len(id)-8:])
	return &s.answered[hash%uint64(len(s.answered))], uint32(hash>>32) | 1 | delivered
}

// find returns the challenge's save that is waiting, if any, and whether an earlier one was answered.
func (s *submitted) find(id wire.ChallengeID) (waiting *pending, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, mark := s.slot(id)
	return s.waiting[id], *slot|delivered == mark
}

// owes reports whether the challenge's verdict came too late for its caller, and has not been delivered since.
func (s *submitted) owes(id wire.ChallengeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, mark := s.slot(id)
	return *slot == mark&^delivered
}

func (s *submitted) deliver(id wire.ChallengeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot, mark := s.slot(id)
	*slot = mark
}

// begin returns the challenge's save: one that began meanwhile, or else p. It returns nil if too many are waiting.
func (s *submitted) begin(p *pending) *pending {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := p.Record.Challenge.ID
	if s.waiting[id] == nil && len(s.waiting) < maxWaiting {
		s.waiting[id] = p
	}
	return s.waiting[id]
}

func (s *submitted) end(p *pending, result ledger.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := p.Record.Challenge.ID
	if slot, mark := s.slot(id); result.Err == nil || errors.Is(result.Err, ledger.ErrExpired) {
		if *slot = mark; p.abandoned.Load() {
			*slot &^= delivered
		}
	}
	delete(s.waiting, id)
	p.result = result
	close(p.done)
}
