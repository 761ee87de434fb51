package sig

// One signature can stand for several messages' hashes, each of which then brings it along. It is checked only once.

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
)

// provenSlots last a verifier that signs without a pause for about a tenth of a second.
const provenSlots = 256

// A digest names a signature together with its message.
type digest [sha256.Size]byte

// proven has some of the shared signatures that one key has lately been found to have made.
type proven struct {
	mu    sync.Mutex
	slots *[provenSlots]digest // nil until there is one
}

func (d *digest) slot() int { return int(binary.BigEndian.Uint16(d[:]) % provenSlots) }

func (p *proven) has(d digest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slots != nil && p.slots[d.slot()] == d
}

func (p *proven) add(d digest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slots == nil {
		p.slots = new([provenSlots]digest)
	}
	p.slots[d.slot()] = d
}

// A share is one copy of a signature in a batch. The first copy's result is that of all.
type share struct {
	checker      *Checker
	digest       digest
	index, first int
}

// AddShared is Add for a signature that may come again with the same message, in this batch or soon in another. Follow it with Check.
func (b *Batch) AddShared(c *Checker, message []byte, signature [Size]byte) int {
	var buffer [256]byte
	s := share{checker: c, digest: sha256.Sum256(append(append(buffer[:0], signature[:]...), message...)), index: len(b.good)}
	if c.proven.has(s.digest) {
		return b.AddKnown(true)
	}
	if s.first = b.firstOf(&s); s.first == s.index {
		b.Add(c, message, signature)
	} else {
		b.good = append(b.good, false)
	}
	b.shares = append(b.shares, s)
	return s.index
}

func (b *Batch) firstOf(s *share) (index int) {
	for i := range b.shares {
		if other := &b.shares[i]; other.checker == s.checker && other.digest == s.digest {
			return other.index
		}
	}
	return s.index
}

// settleShares follows the check of the batch's terms.
func (b *Batch) settleShares() {
	for i := range b.shares {
		s := &b.shares[i]
		if b.good[s.index] = b.good[s.first]; b.good[s.index] {
			s.checker.proven.add(s.digest)
		}
	}
	b.shares = b.shares[:0]
}
