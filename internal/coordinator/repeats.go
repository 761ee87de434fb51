package coordinator

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"regioncheck/internal/protocol/wire"
)

// maxRepeats is how often in a second one coordinator judges the same challenge. Submitting needs
// no API key, so without a limit one token could fill the ledger's queue.
const maxRepeats = 32

// repeats counts this second's submissions of each challenge in a table of fixed size. A
// challenge that takes over another's slot starts from zero, so none is ever refused for another.
type repeats struct {
	slots [1 << 16]atomic.Uint64 // a mark of the challenge and the second, and a count in the low byte
}

func (r *repeats) allow(id wire.ChallengeID, now time.Time) bool {
	hash := binary.BigEndian.Uint64(id[len(id)-8:])
	slot, mark := &r.slots[uint16(hash)], (hash>>16^uint64(now.Unix()))<<8
	for {
		old := slot.Load()
		next := mark + 1
		if old&^0xff == mark {
			if old&0xff >= maxRepeats {
				return false
			}
			next = old + 1
		}
		if slot.CompareAndSwap(old, next) {
			return true
		}
	}
}
