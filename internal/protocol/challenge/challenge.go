// Package challenge defines what a coordinator decides when it issues a challenge, and seals it
// into a token, so that no coordinator has to remember it.
package challenge

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// A challenge's format is also its record's, until record.CurrentFormat. Format 1 had one expected address, asked for each protection that it
// wanted, and is judged by the first rule. Format 2 had no spares and no slots. Format 3 had no device.
const (
	FirstFormat  = 1
	secondFormat = 2
	// CompactFormat is the first that leaves out of the record what only a coordinator needs.
	CompactFormat = 4
	CurrentFormat = CompactFormat
)

// Terms are everything that a challenge's verdict depends on, but for the reports.
//
// Epoch, Hint and each pick's Clock matter only until the verdict is saved. They travel in the token, and are zero in
// terms that were read from a record. A slot's record keeps its Epoch and its clocks.
type Terms struct {
	// Epoch is the ledger's, in which IssuedMs is counted. In records from before there were epochs it is random.
	Epoch uint64
	// Random makes the id of one token unlike that of any other. A slot has none.
	Random   [8]byte
	IssuedMs int64
	// FreshSeconds is how long after IssuedMs the verdict is fresh.
	FreshSeconds uint32
	// Speed is the signal speed, in km per ms.
	Speed      float64
	Tenant     string
	Region     string
	RegionHash [32]byte
	Subject    string
	SubjectKey sig.PublicKey // only its bytes: see Key
	Context    string
	Hint       *api.Point
	// Data is the commitment whose blocks the answers must come from, or nil if the key alone is checked.
	Data *dataproof.Commitment
	// Slot marks a watched server's one challenge of a time slot. Its id leaves out the picks, Spares and VerifiersDown,
	// and also Data and Expect, which the host can edit. So every token of the slot has the same id: a verifier makes one
	// exchange for them all, and the ledger keeps one verdict. AppendSigned ties each report to its own clock and data.
	Slot   bool
	Expect []netip.Prefix
	Policy api.Policy
	// NearKm, if set, gives the verdict a decision. Device needs it, and leaves its date and flags to Extras.
	NearKm    *float64
	Device    *api.DevicePosition
	Reference api.Reference
	Picks     []Pick
	// Spares is how many of the last picks a prover calls only if another fails or falls short.
	Spares int
	// VerifiersDown says that verifiers which were down put CONFIRMED out of reach. An inconclusive verdict then names that cause.
	VerifiersDown bool
	Extras
	// OtherOrigins stand beside Origin, and need Itemised. They are stored with Extras, which must stay comparable.
	OtherOrigins []api.Origin
}

// Origins returns Origin, if there is one, and OtherOrigins.
func (t *Terms) Origins() []api.Origin {
	if t.Origin == nil {
		return nil
	}
	return append([]api.Origin{*t.Origin}, t.OtherOrigins...)
}

// Key returns the subject's key.
func (t *Terms) Key() sig.SubjectKey { return sig.SubjectKey{Form: t.KeyForm, Bytes: t.SubjectKey} }

// IsSpare reports whether the pick with that index is a spare.
func (t *Terms) IsSpare(i int) bool { return i >= len(t.Picks)-t.Spares }

// Proof says what the answers must come from.
func (t *Terms) Proof() api.Proof {
	if t.Data != nil {
		return api.ProofData
	}
	return api.ProofKey
}

// ExpiresMs is the last time, in Unix milliseconds, at which the ledger takes a first verdict.
func (t *Terms) ExpiresMs() int64 { return t.IssuedMs + api.ChallengeLife.Milliseconds() }

// Pick is one verifier that was picked.
type Pick struct {
	Verifier string
	Listing  ListingID
	// Run and Clock are the verifier's run and its own monotonic clock at the challenge's issue.
	Run   uint64
	Clock time.Duration
}

// Challenge is a set of terms with their canonical encoding and the id that follows from it.
type Challenge struct {
	Terms
	ID   wire.ChallengeID
	Body []byte
	// Issuer travels only in the token.
	Issuer Issuer
}

// New encodes the terms and names them.
func New(terms Terms) Challenge {
	named := terms.appendFixed(make([]byte, 0, 352))
	body := terms.appendPicks(terms.appendOptional(named))
	return Challenge{Terms: terms, ID: terms.id(body, len(named)), Body: body}
}

// Format is the version of the challenge's encoding.
func (c *Challenge) Format() int { return int(c.Body[0]) }

// id starts with the time, so that the ledger's index of ids grows at one end. For a slot, it hashes only body[:named].
func (t *Terms) id(body []byte, named int) (id wire.ChallengeID) {
	const timeBytes = 6
	if t.Slot {
		body = body[:named]
	}
	binary.BigEndian.PutUint64(id[:], uint64(t.IssuedMs)<<(64-8*timeBytes))
	sum := sha256.Sum256(body)
	copy(id[timeBytes:], sum[:])
	return id
}

// AppendSigned appends the message that the report of pick i must have signed. A verifier's health is judged from its pick's
// Clock, so a report must fit no token with a later one. The id sees to that, except in a slot, where the report also signs
// its pass's deadline, which follows from that Clock.
func (c *Challenge) AppendSigned(b []byte, i int, report *wire.Report) []byte {
	if c.Slot && c.Format() >= CompactFormat {
		b = wire.Pass{SignDeadline: true, Deadline: wire.SlotDeadline(c.Picks[i].Clock)}.AppendSigned(b)
	}
	return report.AppendSignedOver(b, c.ID, c.SubjectKey, c.Data)
}

// ListingID names a verifier's listing by its contents.
type ListingID [12]byte

// ListingIDOf returns the listing's id.
func ListingIDOf(l api.Listing) ListingID {
	b := []byte("regioncheck listing v1")
	b = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, l.Verifier), l.Metro), l.Key)
	for _, f := range []float64{l.Position.Lat, l.Position.Lon, l.ErrorKm} {
		b = codec.AppendFloat(b, f+0) // Adding zero turns -0, which JSON may not keep, into 0.
	}
	sum := sha256.Sum256(b)
	return ListingID(sum[:])
}

func (id ListingID) String() string { return hex.EncodeToString(id[:]) }
