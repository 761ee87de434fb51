package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/wire"
)

// A challenge's id begins with its time of issue, so the ids of an entry fall in a few slots. The index has one
// key for each slot and entry. Its value lists the ids (24), each with its sequence number (8) and its tenant.
// A key may also end in a name, which then stands for the tenant of all its rows. Layout 5 had only those.
const (
	// A slot holds the challenges that were issued in the same 256 ms.
	slotBits = 8
	idSize   = len(wire.ChallengeID{})
	// idRowSize leaves out the tenant.
	idRowSize = idSize + 8
	// keepSlots is how many slots stay in memory. They cover more than a challenge's life. The number affects only speed.
	keepSlots = 35_000 >> slotBits
)

func slotOf(id wire.ChallengeID) uint64 { return uint64(id.IssuedMs()) >> slotBits }

func idsKey(b []byte, slot, index uint64, name string) []byte {
	return append(appendNumber(appendNumber(append(b, tableIDs), slot), index), name...)
}

func splitIDsKey(key []byte) (index uint64, name []byte) { return lastNumber(key[:17]), key[17:] }

func appendIDRow(b []byte, id wire.ChallengeID, seq uint64) []byte {
	return appendNumber(append(b, id[:]...), seq)
}

// idRows yields each id in a value, with its sequence number and tenant. The name is that which ends its key, if any does.
func idRows(rows, name []byte) iter.Seq2[wire.ChallengeID, filing] {
	return func(yield func(wire.ChallengeID, filing) bool) {
		for len(rows) >= idRowSize {
			id, at := wire.ChallengeID(rows), filing{name, binary.BigEndian.Uint64(rows[idSize:])}
			rows = rows[idRowSize:]
			if len(name) == 0 {
				r := codec.NewReader(rows)
				at.tenant, rows = r.Bytes(), r.Rest()
			}
			if !yield(id, at) {
				return
			}
		}
	}
}

func findIDRow(rows, name []byte, wanted wire.ChallengeID) (_ filing, found bool) {
	for id, at := range idRows(rows, name) {
		if id == wanted {
			return filing{bytes.Clone(at.tenant), at.seq}, true
		}
	}
	return filing{}, false
}

// A filing says where a challenge's verdict is. Its seq is 0 if the verdict arrived in a snapshot, already packed.
type filing struct {
	tenant []byte
	seq    uint64
}

func scanSlot(index *pebble.DB, slot uint64, use func(*pebble.Iterator) error) error {
	return scan(index, numberKey(tableIDs, slot), numberKey(tableIDs, slot+1), use)
}

// recent answers from memory the commonest question: whether a new challenge has no verdict. It has some whole
// slots near the ledger's time, with a hint for each digest of an id. Only the applier changes it, and so reads it with no lock.
// It takes the lock once for each entry, since a reader that loses its core would hold it up.
type recent struct {
	sync.RWMutex
	slots map[uint64]map[uint64]hint
	now   uint64
	ring  ring
}

// A hint is the index of the entry that last saved an id with some digest, and below that the verdict's position in the ring.
// It only says where to look first, and is never 0.
type hint uint64

func newHint(index, position uint64) hint { return hint(1<<63 | index<<ringBits | position) }

func (h hint) index() uint64 { return uint64(h) &^ (1 << 63) >> ringBits }

func (h hint) position() uint64 { return uint64(h) % ringSize }

// A recollection is what recent knows of a challenge.
type recollection struct {
	// maybe is false if it certainly has no verdict.
	maybe bool
	// probably is the index of the entry which probably has its verdict, or 0.
	probably uint64
	// certain says that it has one, which is at the place given. That may be in the entry that is being applied.
	certain bool
	at      located
}

func digestOf(id wire.ChallengeID) uint64 {
	be := binary.BigEndian
	return be.Uint64(id[:]) ^ be.Uint64(id[8:]) ^ be.Uint64(id[16:])
}

func (r *recent) find(id wire.ChallengeID) recollection {
	r.RLock()
	defer r.RUnlock()
	return r.findUnlocked(id)
}

// findUnlocked is for the applier.
func (r *recent) findUnlocked(id wire.ChallengeID) (known recollection) {
	slot := r.slots[slotOf(id)]
	h := slot[digestOf(id)]
	if h == 0 {
		return recollection{maybe: slot == nil}
	}
	known.maybe, known.probably = true, h.index()
	known.at, known.certain = r.ring.find(h.position(), id)
	return known
}

// ProbablyHas reports, without waiting for the disk, whether the challenge seems to have a verdict. It may be wrong either way.
func (s *Store) ProbablyHas(id wire.ChallengeID) bool { return s.recent.find(id).probably != 0 }

// load brings a slot into memory, unless it is there.
func (r *recent) load(index *pebble.DB, slot uint64) error {
	if r.slots[slot] != nil {
		return nil
	}
	digests := make(map[uint64]hint, max(len(r.slots[slot-1]), len(r.slots[slot-2])))
	if err := scanSlot(index, slot, func(it *pebble.Iterator) error {
		for it.First(); it.Valid(); it.Next() {
			entryIndex, name := splitIDsKey(it.Key())
			for id := range idRows(it.Value(), name) {
				digests[digestOf(id)] = newHint(entryIndex, 0)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	r.Lock()
	defer r.Unlock()
	r.slots[slot] = digests
	return nil
}

// add takes an entry's verdicts. It must come after their slots are loaded, and before they are in the index.
func (r *recent) add(rows []ringRow) {
	r.Lock()
	defer r.Unlock()
	for i := range rows {
		row := &rows[i]
		r.slots[slotOf(row.id)][digestOf(row.id)] = newHint(row.index, r.ring.add(row))
	}
}

// moveTo forgets the slots that are far from a time, and loads the next one before a leader asks about it.
// It must come between entries, when the index has all that is in memory.
func (r *recent) moveTo(index *pebble.DB, nowMs int64) error {
	now := uint64(nowMs) >> slotBits
	if now == r.now {
		return nil
	}
	r.Lock()
	r.now = now
	maps.DeleteFunc(r.slots, func(slot uint64, _ map[uint64]hint) bool { return slot+keepSlots < now || slot > now+keepSlots })
	r.ring.dropOld(nowMs)
	r.Unlock()
	return r.load(index, now+1)
}
