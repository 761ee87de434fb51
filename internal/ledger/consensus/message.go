package consensus

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

type kind byte

const (
	kindRaft   kind = iota // carries a message of the Raft library
	kindAsk                // asks for an answer
	kindAnswer             // gives the sender's standing, and a token
	kindStale              // says that a Raft message had the wrong token
	kinds
)

// A Message goes from one replica to another. It may be lost, late or repeated.
type Message struct {
	To string

	kind    kind
	cluster uint64 // the sender's, or 0 while its log is empty
	run     uint64 // the sender's
	// token is issued in an answer and shown with each Raft message.
	token uint64
	raft  *raftpb.Message
	// nonce is chosen in an ask and echoed in its answer.
	nonce    uint64
	roll     entry.Roll
	standing standing
}

// standing is what a replica says of itself in an answer.
type standing struct {
	term    uint64
	last    entry.Position
	leader  bool
	settled bool // its term can be trusted: it has finished asking
	emptied bool
}

// Append appends the message's encoding, which leaves out To.
func (m *Message) Append(b []byte) ([]byte, error) {
	b = append(b, byte(m.kind))
	for _, n := range []uint64{m.cluster, m.run, m.token} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	if m.kind == kindRaft {
		return proto.MarshalOptions{}.MarshalAppend(b, m.raft)
	}
	s := m.standing
	for _, n := range []uint64{m.nonce, s.term, s.last.Term, s.last.Index} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	for _, flag := range []bool{s.leader, s.settled, s.emptied} {
		b = codec.AppendBool(b, flag)
	}
	return m.roll.Append(b), nil
}

// Decode reads what Append wrote. The result shares no memory with b.
func Decode(b []byte) (Message, error) {
	r := codec.NewReader(b)
	m := Message{kind: kind(r.Below(int(kinds))), cluster: r.Uint64(), run: r.Uint64(), token: r.Uint64()}
	if m.kind == kindRaft {
		m.raft = new(raftpb.Message)
		r.Require(proto.Unmarshal(r.Rest(), m.raft) == nil)
		return m, r.Close()
	}
	m.nonce = r.Uint64()
	m.standing = standing{
		term: r.Uint64(), last: entry.Position{Term: r.Uint64(), Index: r.Uint64()}, leader: r.Bool(), settled: r.Bool(), emptied: r.Bool(),
	}
	m.roll = entry.ReadRoll(&r)
	return m, r.Close()
}
