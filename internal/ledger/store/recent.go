package store

import (
	"encoding/binary"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/protocol/wire"
)

const (
	// A slot holds the challenges that were issued in the same 256 ms.
	slotBits = 8
	// keepMs outlasts a challenge. It affects only speed.
	keepMs = 35_000
)

// recent answers from memory the commonest question, which is also Pebble's
// slowest: whether a new challenge has no verdict. It holds a digest of every
// saved id from its first slot on.
type recent struct {
	sync.Mutex
	first int64
	slots map[int64]map[uint64]struct{}
}

func slotOf(id wire.ChallengeID) (slot int64, digest uint64) {
	be := binary.BigEndian
	return issuedMs(id) >> slotBits, be.Uint64(id[:]) ^ be.Uint64(id[8:]) ^ be.Uint64(id[16:])
}

// start begins with the slot after the newest id that is already in the index.
func (r *recent) start(index *pebble.DB) error {
	r.slots = map[int64]map[uint64]struct{}{}
	return scan(index, []byte{tableID}, []byte{tableID + 1}, func(it *pebble.Iterator) error {
		if it.Last() {
			newest, _ := slotOf(wire.ChallengeID(it.Key()[1:]))
			r.first = newest + 1
		}
		return nil
	})
}

// add must come before the id is in the index.
func (r *recent) add(id wire.ChallengeID, nowMs int64) {
	slot, digest := slotOf(id)
	r.Lock()
	defer r.Unlock()
	if first := (nowMs - keepMs) >> slotBits; first > r.first {
		r.first = first
		maps.DeleteFunc(r.slots, func(slot int64, _ map[uint64]struct{}) bool { return slot < first })
	}
	if slot < r.first {
		return
	}
	if r.slots[slot] == nil {
		r.slots[slot] = make(map[uint64]struct{}, len(r.slots[slot-1]))
	}
	r.slots[slot][digest] = struct{}{}
}

// lacks reports whether the challenge certainly has no verdict.
func (r *recent) lacks(id wire.ChallengeID) bool {
	slot, digest := slotOf(id)
	r.Lock()
	defer r.Unlock()
	_, maybe := r.slots[slot][digest]
	return slot >= r.first && !maybe
}
