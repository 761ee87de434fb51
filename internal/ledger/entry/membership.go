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

// A Replica is one member of the ledger.
type Replica struct {
	Name, Addr string
	Learner    bool
	// Suspended is set on a voter that fell silent. It counts in the size of a quorum, and is part of none.
	Suspended bool
}

// A replica's role, as it is encoded. Before cluster version 4 none is suspended.
const (
	roleVoter byte = iota
	roleLearner
	roleSuspended
	roles
)

func (s Replica) role() byte {
	switch {
	case s.Learner:
		return roleLearner
	case s.Suspended:
		return roleSuspended
	}
	return roleVoter
}

// RaftID returns the number by which Raft knows the named replica. It avoids
// zero and the top of the range, which Raft keeps for itself, and 1.
func RaftID(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])>>2 + 2
}

// MaxReplicas is how many members a ledger can grow to.
const MaxReplicas = 9

// SpreadingKey is an entry of the catalog that follows a recovery's first membership, and stays until enough of those replicas vote.
const SpreadingKey = "ledger/spreading"

// A Membership lists the replicas. Its slice is never changed in place.
type Membership struct {
	// Version counts the memberships from 1.
	Version  uint64
	Replicas []Replica
	// At is the entry that made the membership, once that is applied.
	At Position
}

// Replica finds the named replica.
func (membership Membership) Replica(name string) (Replica, bool) {
	i := slices.IndexFunc(membership.Replicas, func(s Replica) bool { return s.Name == name })
	if i < 0 {
		return Replica{}, false
	}
	return membership.Replicas[i], true
}

// Voters names the replicas that are not learners, suspended or not.
func (membership Membership) Voters() []string {
	var names []string
	for _, s := range membership.Replicas {
		if !s.Learner {
			names = append(names, s.Name)
		}
	}
	return names
}

// Quorum is the size of a majority of the voters.
func (membership Membership) Quorum() int { return len(membership.Voters())/2 + 1 }

// Without returns the next membership, which lacks the named replica.
func (membership Membership) Without(name string) Membership {
	replicas := slices.DeleteFunc(slices.Clone(membership.Replicas), func(s Replica) bool { return s.Name == name })
	return Membership{Version: membership.Version + 1, Replicas: replicas}
}

// With returns the next membership, in which replica is added or replaces its namesake.
func (membership Membership) With(replica Replica) Membership {
	next := membership.Without(replica.Name)
	next.Replicas = append(next.Replicas, replica)
	return next
}

// Append appends the membership's encoding.
func (membership Membership) Append(b []byte) []byte {
	b = codec.AppendUvarints(b, membership.Version, membership.At.Term, membership.At.Index)
	return codec.AppendList(b, membership.Replicas, func(b []byte, s Replica) []byte {
		return append(codec.AppendBytes(codec.AppendBytes(b, s.Name), s.Addr), s.role())
	})
}

// ReadMembership reads what Append wrote.
func ReadMembership(r *codec.Reader) Membership {
	return Membership{Version: r.Uvarint(), At: Position{r.Uvarint(), r.Uvarint()}, Replicas: codec.List(r, func() Replica {
		name, addr, role := string(r.Bytes()), string(r.Bytes()), byte(r.Below(int(roles)))
		return Replica{Name: name, Addr: addr, Learner: role == roleLearner, Suspended: role == roleSuspended}
	})}
}

// Change returns the Raft proposal that makes this the membership. It holds the
// whole membership; its type only makes Raft allow one change at a time.
func (membership Membership) Change() *raftpb.ConfChange {
	return &raftpb.ConfChange{Context: membership.Append(nil)}
}

// Entry returns Change as an entry, for a log that is written without a leader.
func (membership Membership) Entry(term, index uint64) *raftpb.Entry {
	data, _ := proto.Marshal(membership.Change()) // a message of one bytes field always encodes
	return &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryConfChange.Enum(), Data: data}
}

// After returns the membership once e is applied. A change that was made from
// another membership than this one has no effect. Suspensions end with their history.
func (membership Membership) After(e *raftpb.Entry) Membership {
	if HistoryOf(e.GetTerm()) != membership.At.History() && len(membership.Suspended()) > 0 {
		membership.Replicas = membership.marked(membership.Voters(), false)
	}
	if e.GetType() != raftpb.EntryConfChange {
		return membership
	}
	var change raftpb.ConfChange
	if proto.Unmarshal(e.GetData(), &change) != nil {
		return membership
	}
	r := codec.NewReader(change.GetContext())
	next := ReadMembership(&r)
	if r.Close() != nil || next.Version != membership.Version+1 || !next.CanCommit() {
		return membership
	}
	next.At = Position{e.GetTerm(), e.GetIndex()}
	return next
}
