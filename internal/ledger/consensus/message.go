package consensus

import (
	"encoding/binary"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/squeeze"
)

type kind byte

const (
	kindRaft      kind = iota // carries a message of the Raft library
	kindAsk                   // asks for an answer
	kindAnswer                // gives a token
	kindStale                 // says that a Raft message had the wrong token
	kindRefuse                // answers an ask whose sender has committed other entries
	kindFetch                 // asks for the entries of a gap
	kindCopy                  // answers a fetch, with the entries if the sender has them
	kindOrderOnce             // asks a feeder to pass one append on. Only releases up to 0.7.0 send it.
	kindFed                   // carries an append that a feeder has passed on
	kindOrder                 // tells a feeder what to do for a follower
	kindNote                  // asks a voter to note a commit, from cluster version 5
	kindNoted                 // says which commit the sender has on disk
	kinds
)

// replicates reports whether the kind is part of Raft's own traffic, which says nothing more of its sender.
func (k kind) replicates() bool {
	return k == kindRaft || k == kindOrderOnce || k == kindFed || k == kindOrder || k == kindNote || k == kindNoted
}

// A Message goes from one replica to another. It may be lost, late or repeated.
type Message struct {
	To string

	kind    kind
	cluster uint64 // the sender's, or 0 before it has met one
	run     uint64 // the sender's
	// token is issued in an answer and shown with each Raft message.
	token uint64
	// raft also holds the range of a fetch, and the entries of a copy.
	raft *raftpb.Message
	// nonce is chosen in an ask or a fetch, and echoed in its answer. A refusal has the asker's run.
	nonce       uint64
	view        entry.View
	standing    standing
	generations entry.Generations
	order       order
}

// Run tells one run of the sender from another.
func (m *Message) Run() uint64 { return m.run }

// standing is what a replica says of itself.
type standing struct {
	term    uint64
	last    entry.Position
	durable entry.Position
	// durableSum is as in the fingerprint of that entry. Only asks and answers have it.
	durableSum uint64
	final      fingerprint
	// These three are as in noting.
	owed, applied entry.Position
	led           uint64
	doubt         uint64
	leader        bool
	settled       bool // its term can be trusted: it has finished asking
	// follows says that it has a leader. Only an answer says so, and none of release 0.6.0 or earlier.
	follows bool
	// intact says that its log is no old copy: it has caught up since its process started.
	intact  bool
	emptied bool
	// changing says that its log has a change of the membership that it has not applied.
	changing bool
	damaged  bool // its log goes on beyond last, after entries that it cannot read
	// foundingRuns are as in Node. Only an answer has them.
	foundingRuns []uint64
	// widening and sees are what Node.widening and Node.seen return, and members is the digest of its applied membership.
	// Only an answer has them, and none of release 0.7.0.
	widening, sees, members uint64
	// spare is Config.Spare's, and stalled is Node.stalled's, in those answers too.
	spare, stalled bool
}

// squeezed is added to the kind of an append whose entries' data is as package squeeze writes it.
const squeezed = 0x80

// Encode is Append, but shortens the entries of an append if the cluster's version allows that.
func (m *Message) Encode(active version.Cluster) ([]byte, error) {
	if !m.Appends() || len(m.raft.GetEntries()) == 0 || !squeeze.Feature.On(active) {
		return m.Append(nil)
	}
	buffer := squeezeBuffers.Get().(*[]byte)
	defer squeezeBuffers.Put(buffer)
	short, from := *m, m.raft
	short.raft = &raftpb.Message{
		Type: from.Type, From: from.From, To: from.To, Term: from.Term, Commit: from.Commit, LogTerm: from.LogTerm, Index: from.Index,
	}
	*buffer = (*buffer)[:0]
	for _, e := range from.GetEntries() {
		start := len(*buffer)
		*buffer = squeeze.Append(*buffer, e.GetData())
		short.raft.Entries = append(short.raft.Entries, &raftpb.Entry{Type: e.Type, Term: e.Term, Index: e.Index, Data: (*buffer)[start:]})
	}
	b, err := short.Append(nil)
	if err != nil {
		return nil, err
	}
	b[0] |= squeezed
	return b, nil
}

// expand decodes the entries' data in place. All of them share one limit, since a few bytes can stand for many.
func expand(entries []*raftpb.Entry) (err error) {
	room := squeeze.MostBytes
	for _, e := range entries {
		if e.Data, err = squeeze.Decode(e.GetData(), room); err != nil {
			return err
		}
		room -= len(e.GetData())
	}
	return nil
}

var squeezeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Append appends the message's encoding, which leaves out To.
func (m *Message) Append(b []byte) ([]byte, error) {
	b = append(b, byte(m.kind))
	for _, n := range []uint64{m.cluster, m.run, m.token} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	if o := m.order; m.kind == kindOrder || m.kind == kindOrderOnce {
		b = codec.AppendUvarints(b, o.token, o.last.Term, o.last.Index, o.last.sum)
	}
	if o := m.order; m.kind == kindOrder {
		b = append(codec.AppendUvarints(b, o.serial, o.match), byte(o.haste))
	}
	if s := m.standing; !m.kind.replicates() {
		b = codec.AppendUvarints(b, m.nonce, s.term, s.last.Term, s.last.Index, s.final.Term, s.final.Index, s.final.sum)
		b = codec.AppendUvarints(b, s.durable.Term, s.durable.Index, s.owed.Term, s.owed.Index, s.applied.Term, s.applied.Index, s.led, s.doubt)
		for _, flag := range []bool{s.leader, s.settled, s.intact, s.emptied, s.changing, s.damaged} {
			b = codec.AppendBool(b, flag)
		}
		b = m.generations.Append(m.view.Append(b))
	}
	tail := m.raft
	if s := m.standing; m.kind == kindAnswer { // Raft's message takes up the rest, so these go in it.
		tail = &raftpb.Message{Index: &s.widening, RejectHint: &s.sees, Vote: &s.members}
		if s.spare {
			tail.Term = new(uint64(1))
		}
		if s.stalled {
			tail.LogTerm = new(uint64(1))
		}
		for _, run := range s.foundingRuns { // Release 0.6.0 ignores these.
			tail.Entries = append(tail.Entries, &raftpb.Entry{Index: &run})
		}
	}
	if m.kind == kindAnswer && m.standing.follows {
		tail.Reject = new(true) // Earlier releases ignore that field of an answer.
	}
	if m.kind == kindAsk {
		tail = new(raftpb.Message)
	}
	if (m.kind == kindAsk || m.kind == kindAnswer) && m.standing.durableSum != 0 {
		tail.Commit = &m.standing.durableSum // They ignore this one too.
	}
	return proto.MarshalOptions{}.MarshalAppend(b, tail)
}

func readPosition(r *codec.Reader) entry.Position {
	return entry.Position{Term: r.Uvarint(), Index: r.Uvarint()}
}

// Decode reads what Append wrote. The result shares no memory with b.
func Decode(b []byte) (Message, error) {
	r := codec.NewReader(b)
	first := r.Below(squeezed + int(kinds))
	r.Require(first%squeezed < int(kinds))
	m := Message{kind: kind(first % squeezed), cluster: r.Uint64(), run: r.Uint64(), token: r.Uint64(), raft: new(raftpb.Message)}
	if m.kind == kindOrder || m.kind == kindOrderOnce {
		m.order = order{token: r.Uvarint(), last: fingerprint{readPosition(&r), r.Uvarint()}}
	}
	if m.kind == kindOrder {
		m.order.serial, m.order.match, m.order.haste = r.Uvarint(), r.Uvarint(), haste(r.Below(int(hastes)))
	}
	if !m.kind.replicates() {
		m.nonce = r.Uvarint()
		m.standing = standing{
			term: r.Uvarint(), last: readPosition(&r), final: fingerprint{readPosition(&r), r.Uvarint()},
			durable: readPosition(&r), owed: readPosition(&r), applied: readPosition(&r), led: r.Uvarint(), doubt: r.Uvarint(),
			leader: r.Bool(), settled: r.Bool(), intact: r.Bool(), emptied: r.Bool(), changing: r.Bool(), damaged: r.Bool(),
		}
		m.view, m.generations = entry.ReadView(&r), entry.ReadGenerations(&r)
	}
	r.Require(proto.Unmarshal(r.Rest(), m.raft) == nil)
	r.Require(first < squeezed || expand(m.raft.GetEntries()) == nil)
	if m.kind == kindAsk || m.kind == kindAnswer {
		m.standing.follows = m.kind == kindAnswer && m.raft.GetReject()
		m.standing.durableSum = m.raft.GetCommit()
		m.standing.widening, m.standing.sees = m.raft.GetIndex(), m.raft.GetRejectHint()
		m.standing.members = m.raft.GetVote()
		m.standing.spare, m.standing.stalled = m.raft.GetTerm() == 1, m.raft.GetLogTerm() == 1
		for _, e := range m.raft.GetEntries() {
			m.standing.foundingRuns = append(m.standing.foundingRuns, e.GetIndex())
		}
		m.raft.Reset()
	}
	return m, r.Close()
}
