package entry

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/codec"
)

// A coordinator of release 0.7.0 serves only while a list in the catalog names its run. Replicas of that release could go on beside
// an absent one on the word of every listed run, which was called a proof. To the store the list is an ordinary entry of the catalog.
// This file is needed only while a cluster can be at version 3. See journal/committed-is-final.md.

// CoordinatorsKey is the entry of the catalog that holds Coordinators. Only a leader writes it.
const CoordinatorsKey = "ledger-coordinators/"

// listPrefix begins the id of each Txn that writes it. Release 0.7.0 finds the lists in its log by that.
const listPrefix = "listing/"

// noProof is a member with no run, so nobody can give its word. A list that has it allows no proof.
const noProof = "(no proof)"

// Coordinators is that list. It ends with its history. The zero value is no list.
type Coordinators struct {
	// At is the entry that holds the list.
	At      Position `json:"at"`
	Members []Listed `json:"members"`
	// Ticket is only handed on.
	Ticket uint64 `json:"ticket"`
}

// Listed is one run of a coordinator on the list.
type Listed struct {
	Name string `json:"name"`
	Run  uint64 `json:"run,omitzero"`
	// Joining says that it may not serve yet.
	Joining bool `json:"joining"`
	// Since is the entry from which it has been joining, or serving.
	Since Position `json:"since"`
}

// Admits reports whether the list lets a run serve, and allows no proof.
func (l Coordinators) Admits(c CheckIn) bool {
	return l.serves(noProof, 0) && l.serves(c.Name, c.Run)
}

func (l Coordinators) serves(name string, run uint64) bool {
	return slices.ContainsFunc(l.Members, func(m Listed) bool { return m.Name == name && m.Run == run && !m.Joining })
}

// Admitting returns the list that Admits a run in place of its coordinator's others, for the entry at the given position.
func (l Coordinators) Admitting(c CheckIn, at Position) Coordinators {
	members := slices.DeleteFunc(slices.Clone(l.Members), func(m Listed) bool { return m.Name == c.Name || m.Name == noProof })
	members = append(members, Listed{Name: c.Name, Run: c.Run, Since: at}, Listed{Name: noProof, Since: at})
	return Coordinators{At: at, Members: members, Ticket: l.Ticket}
}

// Append appends the list as a field of a message.
func (l Coordinators) Append(b []byte) []byte { return codec.AppendBytes(b, l.value()) }

// value is a version (1) and JSON, like any in the catalog.
func (l Coordinators) value() []byte {
	text, _ := json.Marshal(l) // It fails only on a name that DecodeCheckIn refuses.
	return append([]byte{1}, text...)
}

// DecodeCoordinators reads the value of CoordinatorsKey.
func DecodeCoordinators(value []byte) (l Coordinators, err error) {
	if len(value) == 0 || value[0] != 1 {
		return l, codec.ErrMalformed
	}
	err = json.Unmarshal(value[1:], &l)
	return l, err
}

// Txn returns the payload of the command that writes the list.
func (l Coordinators) Txn(random uint64) []byte {
	id := TxnID(binary.BigEndian.AppendUint64([]byte(listPrefix), random))
	return Txn{Put: []KV{{Key: CoordinatorsKey, Value: l.value()}}}.Append(nil, id)
}

// ListsCoordinators reports whether an entry's data is such a command.
func ListsCoordinators(data []byte) bool {
	return len(data) >= HeaderSize && Kind(data[0]) == KindTxn && bytes.HasPrefix(data[HeaderSize:], []byte(listPrefix))
}

// A CheckIn is a coordinator's request for the leader's mark.
type CheckIn struct {
	Name string
	// Kept is its latest mark that is on disk. Only a leader of release 0.7.0 reads it.
	Kept Position
	// Run is 0 unless the coordinator is of that release. The reply then has its Barrier, and the list.
	Run uint64
	// Barrier, unless it is 0, asks the leader to commit a new entry before it replies.
	Barrier uint64
}

// Append appends the request's encoding.
func (c CheckIn) Append(b []byte) []byte {
	b = codec.AppendUvarints(codec.AppendBytes(b, c.Name), c.Kept.Term, c.Kept.Index, 0, c.Barrier)
	if c.Run == 0 {
		return b
	}
	return Generations{}.Append(codec.AppendUvarints(b, c.Run, 0))
}

// DecodeCheckIn reads what Append wrote. It skips the ticket and the fence that release 0.7.0 sends.
func DecodeCheckIn(b []byte) (CheckIn, error) {
	r := codec.NewReader(b)
	c := CheckIn{Name: string(r.Bytes()), Kept: Position{Term: r.Uvarint(), Index: r.Uvarint()}}
	r.Uvarint()
	c.Barrier = r.Uvarint()
	if r.Len() > 0 {
		c.Run = r.Uvarint()
		r.Uvarint()
		ReadGenerations(&r)
	}
	r.Require(c.Name != "" && len(c.Name) <= MaxName && utf8.ValidString(c.Name))
	return c, r.Close()
}
