package entry

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"regioncheck/internal/base/codec"
)

// A Position names an entry of the log.
type Position struct{ Term, Index uint64 }

// Behind reports whether a log that ends at p is less up to date than one that ends at q.
func (p Position) Behind(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// A Seat is one replica's place on the roll.
type Seat struct {
	Name, Addr string
	Learner    bool
}

// RaftID returns the number by which Raft knows the named replica. It avoids
// zero and the top of the range, which Raft keeps for itself, and 1.
func RaftID(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])>>2 + 2
}

// A Roll lists the replicas. Its slice is never changed in place.
type Roll struct {
	// Version counts the rolls from 1.
	Version uint64
	Seats   []Seat
	// At is the entry that made the roll, once that is applied.
	At Position
}

// Seat finds the named replica.
func (roll Roll) Seat(name string) (Seat, bool) {
	i := slices.IndexFunc(roll.Seats, func(s Seat) bool { return s.Name == name })
	if i < 0 {
		return Seat{}, false
	}
	return roll.Seats[i], true
}

// Voters names the replicas that have a vote.
func (roll Roll) Voters() []string {
	var names []string
	for _, s := range roll.Seats {
		if !s.Learner {
			names = append(names, s.Name)
		}
	}
	return names
}

// Quorum is the size of a majority of the voters.
func (roll Roll) Quorum() int { return len(roll.Voters())/2 + 1 }

// Without returns the next roll, which lacks the named replica.
func (roll Roll) Without(name string) Roll {
	seats := slices.DeleteFunc(slices.Clone(roll.Seats), func(s Seat) bool { return s.Name == name })
	return Roll{Version: roll.Version + 1, Seats: seats}
}

// With returns the next roll, in which seat is added or replaces its namesake.
func (roll Roll) With(seat Seat) Roll {
	next := roll.Without(seat.Name)
	next.Seats = append(next.Seats, seat)
	return next
}

// Append appends the roll's encoding.
func (roll Roll) Append(b []byte) []byte {
	b = codec.AppendUvarints(b, roll.Version, roll.At.Term, roll.At.Index)
	return codec.AppendList(b, roll.Seats, func(b []byte, s Seat) []byte {
		return codec.AppendBool(codec.AppendBytes(codec.AppendBytes(b, s.Name), s.Addr), s.Learner)
	})
}

// ReadRoll reads what Append wrote.
func ReadRoll(r *codec.Reader) Roll {
	return Roll{Version: r.Uvarint(), At: Position{r.Uvarint(), r.Uvarint()}, Seats: codec.List(r, func() Seat {
		return Seat{Name: string(r.Bytes()), Addr: string(r.Bytes()), Learner: r.Bool()}
	})}
}

// Change returns the Raft proposal that makes this the roll. It holds the
// whole roll; its type only makes Raft allow one change at a time.
func (roll Roll) Change() *raftpb.ConfChange {
	return &raftpb.ConfChange{Context: roll.Append(nil)}
}

// Entry returns Change as an entry, for a log that is written without a leader.
func (roll Roll) Entry(term, index uint64) *raftpb.Entry {
	data, _ := proto.Marshal(roll.Change()) // a message of one bytes field always encodes
	return &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryConfChange.Enum(), Data: data}
}

// After returns the roll once e is applied. A change that was made from
// another roll than this one has no effect.
func (roll Roll) After(e *raftpb.Entry) Roll {
	if e.GetType() != raftpb.EntryConfChange {
		return roll
	}
	var change raftpb.ConfChange
	if proto.Unmarshal(e.GetData(), &change) != nil {
		return roll
	}
	r := codec.NewReader(change.GetContext())
	next := ReadRoll(&r)
	if r.Close() != nil || next.Version != roll.Version+1 || len(next.Voters()) == 0 {
		return roll
	}
	next.At = Position{e.GetTerm(), e.GetIndex()}
	return next
}
