package store

import "regioncheck/internal/protocol/wire"

// The ring has 2.6 seconds of the peak, in 26 MiB. That covers a hedge, and the repeats that follow a failover: every replica
// fills it, and not only the leader. Its size affects only speed.
const (
	ringBits  = 18
	ringSize  = 1 << ringBits
	chunkSize = 1 << 10
)

// A ring has the places of the last verdicts that this store has applied since it was opened, so that a repeat needs no
// iterator. It holds no pointers for the garbage collector to follow, but those to its chunks.
//
// Nothing in it ever has to be taken back. An applied entry is final, and a snapshot or a restore that replaces the log opens a
// new store. It has no subject and no body. Those are read from the log for each answer, and then pass the same checks for
// packing, erasure and expiry as what the index finds.
type ring struct {
	chunks [ringSize / chunkSize]*[chunkSize]ringRow
	next   uint64
}

type ringRow struct {
	id wire.ChallengeID
	located
}

// add replaces the oldest row, and returns its position.
func (r *ring) add(row *ringRow) (position uint64) {
	position = r.next
	r.next = (r.next + 1) % ringSize
	chunk := &r.chunks[position/chunkSize]
	if *chunk == nil {
		*chunk = new([chunkSize]ringRow)
	}
	(*chunk)[position%chunkSize] = *row
	return position
}

// find returns the row at a position, if that is still the challenge's. It compares the whole id, so any position is safe.
func (r *ring) find(position uint64, id wire.ChallengeID) (at located, found bool) {
	chunk := r.chunks[position/chunkSize]
	if chunk == nil || chunk[position%chunkSize].id != id {
		return located{}, false
	}
	at = chunk[position%chunkSize].located
	return at, at.index != 0 // A row that was never used has the id of a dummy.
}

// dropOld frees the chunks that only have verdicts from long before a time, so that a quiet ledger keeps a small ring.
func (r *ring) dropOld(nowMs int64) {
	for n, chunk := range r.chunks {
		if chunk != nil && uint64(n) != r.next/chunkSize && chunk[chunkSize-1].timeMs < nowMs-keepSlots<<slotBits {
			r.chunks[n] = nil
		}
	}
}
