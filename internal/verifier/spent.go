package verifier

import (
	"hash/maphash"
	"time"

	"regioncheck/internal/protocol/wire"
)

// spent remembers each pass whose exchange has ended, until it expires, so that it buys no other and its report can be
// repeated. At the peak those are half a million. So they lie in the order of their ending, without pointers, and only
// a small index is touched at random. A pass lives about 30 s at most, so none holds up the forgetting of others for long.
type spent struct {
	// The index goes by a hash of the challenge's id, under a secret seed. Two passes with one hash would share an exchange.
	seed     maphash.Seed
	index    map[uint64]uint32
	passes   fifo[spentPass]
	outcomes fifo[outcome] // but for those on the shelf
	shelf    shelf
}

type spentPass struct {
	hash         uint64
	began, until time.Duration
	number       uint32 // of its outcome
	shelved      bool
	sends        uint8 // as maySend counts
}

// mostSends is how often a report is sent over UDP for a packet that is shorter than it.
const mostSends = 8

// maySend counts one such sending, unless there have been too many. A stream's address cannot be forged.
func (p *spentPass) maySend(to peer) bool {
	if to.Stream != 0 {
		return true
	}
	if p.sends == mostSends {
		return false
	}
	p.sends++
	return true
}

func newSpent() spent { return spent{seed: maphash.MakeSeed(), index: map[uint64]uint32{}} }

func (s *spent) len() int { return s.passes.len() }

func (s *spent) add(x *exchange, until time.Duration) *spentPass {
	p := spentPass{hash: maphash.Bytes(s.seed, x.pass.Challenge[:]), began: x.began, until: until, shelved: x.outcome.status == wire.Unchecked}
	if p.shelved {
		p.number = s.shelf.put(x)
	} else {
		p.number = s.outcomes.push(x.outcome)
	}
	number := s.passes.push(p)
	s.index[p.hash] = number
	return s.passes.at(number)
}

// find returns nil if there is no such pass.
func (s *spent) find(id wire.ChallengeID, now time.Duration) *spentPass {
	number, ok := s.index[maphash.Bytes(s.seed, id[:])]
	if !ok || now >= s.passes.at(number).until {
		return nil
	}
	return s.passes.at(number)
}

// outcomeOf returns the place on the shelf too, if it has one. Both are nil once a later report has taken that.
func (s *spent) outcomeOf(p *spentPass) (*outcome, *shelved) {
	if !p.shelved {
		return s.outcomes.at(p.number), nil
	}
	if kept := s.shelf.get(p.number); kept != nil {
		return &kept.outcome, kept
	}
	return nil, nil
}

// forget drops at most so many passes that have expired.
func (s *spent) forget(now time.Duration, most int) {
	for range min(most, s.len()) {
		oldest := s.passes.at(s.passes.first)
		if now < oldest.until {
			return
		}
		if s.index[oldest.hash] == s.passes.first { // or else a later pass of the same time slot has been spent
			delete(s.index, oldest.hash)
		}
		if !oldest.shelved {
			s.outcomes.pop()
		}
		s.passes.pop()
	}
}

// chunkSize divides 2^32, at which a fifo's numbers wrap.
const chunkSize = 256

// A fifo numbers its items, and never moves one. It takes the memory that they need, and makes no garbage at a steady rate.
type fifo[T any] struct {
	chunks      []*[chunkSize]T
	spare       *[chunkSize]T
	first, next uint32
}

func (f *fifo[T]) len() int { return int(f.next - f.first) }

func (f *fifo[T]) at(number uint32) *T {
	return &f.chunks[(number-f.first/chunkSize*chunkSize)/chunkSize][number%chunkSize]
}

func (f *fifo[T]) push(item T) (number uint32) {
	if f.next%chunkSize == 0 {
		if f.spare == nil {
			f.spare = new([chunkSize]T)
		}
		f.chunks, f.spare = append(f.chunks, f.spare), nil
	}
	*f.at(f.next) = item
	f.next++
	return f.next - 1
}

func (f *fifo[T]) pop() {
	if f.first++; f.first%chunkSize == 0 {
		f.spare, f.chunks[0] = f.chunks[0], nil
		f.chunks = f.chunks[1:]
	}
}
