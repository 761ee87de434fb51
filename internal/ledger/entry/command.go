package entry

import (
	"encoding/binary"
	"fmt"
	"math"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/wire"
)

// A Kind says what a command does. The log is kept for ever, so a kind's
// layout and meaning never change: a new version is a new kind.
type Kind byte

// The kinds of command.
const (
	// KindSaveV1 is the KindSave of releases up to 0.3.0. Its proposals name no revision of the catalog.
	KindSaveV1 Kind = 1
	// KindTxn holds one Txn.
	KindTxn Kind = 2
	// KindRestore marks a restore in a log from before histories had identities.
	KindRestore Kind = 3
	// KindEpochV1 is the KindEpoch of cluster version 1. It does not say how far the date leaps.
	KindEpochV1 Kind = 16
	// KindUnconfirmedSaveV1 and KindUnconfirmedTxn are what Unconfirmed makes of a KindSaveV1 and a KindTxn.
	KindUnconfirmedSaveV1 Kind = 17
	KindUnconfirmedTxn    Kind = 18
	// KindSave holds any number of proposals. With none it only moves the ledger's time.
	KindSave Kind = 19
	// KindUnconfirmedSave is what Unconfirmed makes of a KindSave.
	KindUnconfirmedSave Kind = 20
	// KindVersion holds a Raise of the cluster version.
	KindVersion Kind = 21
	// KindEpoch holds a new Epoch, and sets the ledger's time, forward or back.
	KindEpoch Kind = 22

	lastKind = KindEpoch
)

// Saves reports whether the kind is a KindSave of any release.
func (k Kind) Saves() bool { return k == KindSave || k == KindSaveV1 }

// SetsAside reports whether the kind is a KindUnconfirmedSave of any release.
func (k Kind) SetsAside() bool { return k == KindUnconfirmedSave || k == KindUnconfirmedSaveV1 }

// HeaderSize is the length of a command before its payload.
const HeaderSize = 9

// A Command is the data of an ordinary entry of the Raft log.
type Command struct {
	Kind Kind
	// TimeMs is the leader's ledger clock when it proposed the command.
	TimeMs  int64
	Payload []byte
}

// Append appends the command's encoding.
func (c Command) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(c.Kind)), uint64(c.TimeMs))
	return append(b, c.Payload...)
}

// DecodeCommand reads a command, whose payload shares memory with data.
func DecodeCommand(data []byte) (Command, error) {
	if len(data) < HeaderSize {
		return Command{}, codec.ErrMalformed
	}
	c := Command{Kind: Kind(data[0]), TimeMs: int64(binary.BigEndian.Uint64(data[1:])), Payload: data[HeaderSize:]}
	if c.Kind < KindSaveV1 || c.Kind > KindRestore && c.Kind < KindEpochV1 || c.Kind > lastKind {
		return Command{}, fmt.Errorf("command of kind %d needs a newer version of this program", c.Kind)
	}
	return c, nil
}

// Check returns ErrInvalid if the proposal breaks a limit.
func (p *Proposal) Check() error { return checkSizes(len(p.Tenant), len(p.Subject), len(p.Body)) }

func checkSizes(tenant, subject, body int) error {
	switch {
	case tenant == 0 || tenant > MaxName || subject > MaxName:
		return fmt.Errorf("%w: a tenant has 1 to %d bytes, and a subject no more", ErrInvalid, MaxName)
	case body > MaxBody:
		return fmt.Errorf("%w: a body of %d bytes is over the limit of %d", ErrInvalid, body, MaxBody)
	}
	return nil
}

// Append appends the proposal's encoding.
func (p *Proposal) Append(b []byte) []byte {
	b = append(b, p.ID[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(p.ExpiresMs))
	b = codec.AppendBytes(b, p.Tenant)
	b = codec.AppendBytes(b, p.Subject)
	return binary.AppendUvarint(codec.AppendBytes(b, p.Body), p.CatalogRev)
}

// NextProposal reads the proposal at the start of b, and returns its encoded
// size. The body shares memory with b.
func NextProposal(b []byte) (p Proposal, size int, err error) { return KindSave.NextProposal(b) }

// NextProposal reads a proposal from the payload of a command of this kind.
func (k Kind) NextProposal(b []byte) (p Proposal, size int, err error) {
	var l Logged
	if size, err = l.Read(k, b); err != nil {
		return Proposal{}, 0, err
	}
	return l.Proposal(), size, nil
}

// Logged is a Proposal whose names share memory with its encoding, so that reading it allocates nothing.
type Logged struct {
	ID                    wire.ChallengeID
	Tenant, Subject, Body []byte
	ExpiresMs             int64
	CatalogRev            uint64
}

// Proposal returns it with names of its own.
func (l *Logged) Proposal() Proposal {
	return Proposal{ID: l.ID, Tenant: string(l.Tenant), Subject: string(l.Subject), ExpiresMs: l.ExpiresMs, Body: l.Body, CatalogRev: l.CatalogRev}
}

// Read reads the start of the payload of a command of that kind, and returns the size of the proposal.
// One from before proposals named a revision is never stale.
func (l *Logged) Read(k Kind, b []byte) (size int, err error) {
	r := codec.NewReader(b)
	r.Fill(l.ID[:])
	l.ExpiresMs, l.Tenant, l.Subject, l.Body, l.CatalogRev = int64(r.Uint64()), r.Bytes(), r.Bytes(), r.Bytes(), math.MaxUint64
	if k == KindSave || k == KindUnconfirmedSave {
		l.CatalogRev = r.Uvarint()
	}
	size = len(b) - len(r.Rest())
	if err := r.Close(); err != nil {
		return 0, err
	}
	return size, checkSizes(len(l.Tenant), len(l.Subject), len(l.Body))
}

// A TxnID makes a Txn safe to send twice.
type TxnID [16]byte

// Append appends the encoding of the Txn under the given id.
func (t Txn) Append(b []byte, id TxnID) []byte {
	b = append(b, id[:]...)
	b = codec.AppendList(b, t.If, func(b []byte, c Cond) []byte {
		return binary.AppendUvarint(codec.AppendBytes(b, c.Key), c.Rev)
	})
	b = codec.AppendList(b, t.Put, func(b []byte, kv KV) []byte {
		return codec.AppendBytes(codec.AppendBytes(b, kv.Key), kv.Value)
	})
	return codec.AppendList(b, t.Delete, codec.AppendBytes[string])
}

// DecodeTxn reads a Txn and checks its limits. Values share memory with b.
func DecodeTxn(b []byte) (t Txn, id TxnID, err error) {
	if len(b) > MaxTxn {
		return t, id, fmt.Errorf("%w: a change of %d bytes is over the limit of %d", ErrInvalid, len(b), MaxTxn)
	}
	r := codec.NewReader(b)
	key := func() string {
		k := r.Bytes()
		r.Require(len(k) > 0 && len(k) <= MaxName)
		return string(k)
	}
	r.Fill(id[:])
	t.If = codec.List(&r, func() Cond { return Cond{Key: key(), Rev: r.Uvarint()} })
	t.Put = codec.List(&r, func() KV { return KV{Key: key(), Value: r.Bytes()} })
	t.Delete = codec.List(&r, key)
	if r.Close() != nil {
		return Txn{}, id, fmt.Errorf("%w: a catalog key has 1 to %d bytes", ErrInvalid, MaxName)
	}
	return t, id, nil
}
