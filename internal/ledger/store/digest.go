package store

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"regioncheck/internal/ledger/entry"
)

// keptDigests covers about four seconds of the peak.
const keptDigests = 4096

// A stateSum is the exclusive or of one term for each tenant's head and each row of tableTxn. It depends only on
// the state, so applying entries and reading a snapshot give the same sum.
type stateSum uint64

// toggleHead adds a head to the sum, or takes it out again.
func (s *stateSum) toggleHead(h *head) { *s ^= stateSum(binary.BigEndian.Uint64(h.chain[:])) }

func (s *stateSum) addTxn(key, value []byte) {
	*s ^= stateSum(xxhash.Sum64String(string(key) + string(value)))
}

func (s stateSum) encode() []byte { return appendNumber(nil, uint64(s)) }

func (s *Store) loadSum() error {
	_, err := get(s.index, []byte{tableSum}, func(value []byte) error {
		s.applier.sum = stateSum(lastNumber(value))
		return nil
	})
	return err
}

// digests are those of the latest commands.
type digests struct {
	sync.Mutex
	latest  entry.Digest
	byIndex [keptDigests]entry.Digest
}

func (d *digests) add(next entry.Digest) {
	d.Lock()
	defer d.Unlock()
	d.latest, d.byIndex[next.After.Index%keptDigests] = next, next
}

// has reports whether the marked command is one of them.
func (d *digests) has(m entry.Mark) bool {
	d.Lock()
	defer d.Unlock()
	return d.byIndex[m.Index%keptDigests].After == m
}

// Digest returns that of the last command applied. It is zero until one is applied after Open.
func (s *Store) Digest() entry.Digest {
	s.digests.Lock()
	defer s.digests.Unlock()
	return s.digests.latest
}

// Contradicts reports whether this store lately applied the same command as a peer, and came to another state.
func (s *Store) Contradicts(theirs entry.Digest) bool {
	s.digests.Lock()
	defer s.digests.Unlock()
	ours := s.digests.byIndex[theirs.After.Index%keptDigests]
	return ours.After == theirs.After && ours.Sum != theirs.Sum
}
