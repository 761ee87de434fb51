// Package beat is the stream between a verifier and a coordinator: its
// messages, and the verifier's end of it. The coordinator's end is package
// roster.
package beat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

const (
	// Interval is the time between two beats of a verifier that has work to
	// speak of, since admission steers by them.
	Interval = 100 * time.Millisecond
	// IdleInterval is the time between two beats of any other. Most of a large
	// fleet is idle, and each beat wakes a process at both ends.
	IdleInterval = 3 * Interval
	// RestInterval is that of a verifier that is Resting.
	RestInterval = 8 * IdleInterval
	// idleBelow is the Busy at which a verifier changes between the first two.
	idleBelow = 0.25
)

// Status is what a verifier says of itself in every beat. Its times are on
// the verifier's own monotonic clock, and mean nothing outside one run.
type Status struct {
	Run          uint64        // random for each start of the process
	PassKey      wire.PassKey  // makes the passes that this run accepts
	Key          sig.PublicKey // checks its reports
	Clock        time.Duration // now
	StalledUntil time.Duration // the end of the last stall
	Busy         float64       // the recent share of its capacity in use
	Exchanges    uint64        // exchanges begun in this run
	Refused      uint64        // provers told "busy" or kept waiting in this run, but not by a stall
	Stopping     bool          // it wants no new exchanges
	Unstamped    bool          // its recent round trips were timed by the clock, for want of the kernel's stamps
	// Resting says that none of its reports could still be submitted, so that no verdict depends on its beats. It beats at
	// once when that ends. A beat says so only to a coordinator whose last Call allowed it.
	Resting bool
}

// Interval returns how soon the beat after this one is due.
func (s Status) Interval() time.Duration {
	switch {
	case s.Busy >= idleBelow:
		return Interval
	case s.Resting:
		return RestInterval
	}
	return IdleInterval
}

// Starved is how Busy a verifier says that it is while other programs keep it from a core.
const Starved = 0.9

// Message is a Beat, a Result, a Relay or a Receipt from a verifier, or a Call, an Order, a Sync or a Hearing from a
// coordinator.
type Message interface {
	build(b *cryptobyte.Builder)
}

// Beat carries a verifier's status.
type Beat struct {
	Status
	// Wall is the verifier's wall clock, since 1970.
	Wall time.Duration
	// Round repeats the last Call's, which shows that this beat was sent
	// after that call and has not been lying in a buffer since before it.
	Round uint64
	// CutUntil is when the verifier last could reach no coordinator's machine, on its own clock. It is 0 before cluster version 3.
	CutUntil time.Duration
}

// Call tells a verifier that the coordinator is listening. If its Round is a new one, the verifier beats at once.
type Call struct {
	Round        uint64
	Notes        [Topics][]byte  // each is empty if it has not changed
	Coordinators []string        // where every coordinator takes beats
	Version      version.Cluster // the active one
	MayRest      bool            // never set before cluster version 2
	// VoidUntil, if set, says that the verifier's clock has lost time before it read so much. The verifier counts that as a
	// stall, so that every coordinator hears of it. It needs SharedLosses.
	VoidUntil time.Duration
}

// SharedLosses is the feature of Call.VoidUntil.
var SharedLosses = version.Since(version.V5, "a clock's losses binding every coordinator")

// Relay carries a coordinator's note to another. All come before a stream's first beat, and marks also later.
type Relay struct{ Note []byte }

// Sync asks a verifier for a Receipt for the notes of the calls before it. It needs Receipts.
type Sync struct{ Serial uint64 }

// Receipt says that those notes are on the verifier's disk. It follows a Relay of each mark that the verifier had by then.
type Receipt struct{ Serial uint64 }

// Receipts is the feature of those two.
var Receipts = version.Since(version.V5, "verifiers' receipts for marks")

// Order asks a verifier to act as a prover against a peer, with its own key.
type Order struct {
	Challenge wire.ChallengeID
	Peer      string
	UDP       string
	Pass      []byte
	Expect    time.Duration // the likely round trip
	Patience  time.Duration // the longest round trip worth waiting for
}

// Result answers an Order with the peer's signed report, or with none.
type Result struct {
	Challenge wire.ChallengeID
	Report    []byte
}

// Hearing ends one coordinator's answer to another. It says that the notes before it tell of every verifier
// that has been cut off for that long, but for those that it does not hear now.
// One that is still in a grace period vouches for no time, and names those that it has gone without while it ran.
type Hearing struct {
	For     time.Duration
	Unheard []string
}

// A frame is a 16-bit length, then the format, the kind and the fields. A call's format is its cluster version plus
// formatOffset, so a verifier that does not support that version answers no call, and none of its reports counts.
const (
	formatOffset = 1
	firstFormat  = uint8(version.V1 + formatOffset)
)

func formatOf(m Message) uint8 {
	if call, is := m.(Call); is {
		return max(uint8(call.Version+formatOffset), firstFormat)
	}
	return firstFormat
}

const (
	kindBeat = iota + 1
	kindCall
	kindOrder
	kindResult
	kindRelay
	kindHearing
	kindSync
	kindReceipt
)

// roundMarks are set in every call's round. A call without them is malformed.
const roundMarks = 1<<63 | 1<<62

// roundMayRest is set in a call's round for Call.MayRest.
const roundMayRest = 1 << 61

// roundVoids is set in a call's round if Call.VoidUntil follows that.
const roundVoids = 1 << 60

// The flags of a beat.
const (
	flagStopping = 1 << iota
	flagUnstamped
	flagResting
)

// ErrMalformed marks a frame that is no message of this version.
var ErrMalformed = errors.New("malformed heartbeat frame")

func (m Beat) build(b *cryptobyte.Builder) {
	b.AddUint8(kindBeat)
	b.AddBytes(m.PassKey[:])
	b.AddBytes(m.Key[:])
	for _, v := range [...]uint64{
		m.Round, m.Run, uint64(m.Clock), uint64(m.Wall), uint64(m.StalledUntil), math.Float64bits(m.Busy), m.Exchanges, m.Refused,
	} {
		b.AddUint64(v)
	}
	var flags uint8
	if m.Stopping {
		flags |= flagStopping
	}
	if m.Unstamped {
		flags |= flagUnstamped
	}
	if m.Resting {
		flags |= flagResting
	}
	b.AddUint8(flags)
	if m.CutUntil > 0 {
		b.AddUint64(uint64(m.CutUntil))
	}
}

func (m *Beat) parse(s *cryptobyte.String) bool {
	var busy uint64
	var flags uint8
	ok := s.CopyBytes(m.PassKey[:]) && s.CopyBytes(m.Key[:]) && s.ReadUint64(&m.Round) && s.ReadUint64(&m.Run) &&
		readDuration(s, &m.Clock) && readDuration(s, &m.Wall) && readDuration(s, &m.StalledUntil) && s.ReadUint64(&busy) &&
		s.ReadUint64(&m.Exchanges) && s.ReadUint64(&m.Refused) && s.ReadUint8(&flags)
	m.Busy, m.Stopping, m.Unstamped = math.Float64frombits(busy), flags&flagStopping != 0, flags&flagUnstamped != 0
	m.Resting = flags&flagResting != 0
	if ok && !s.Empty() {
		ok = readDuration(s, &m.CutUntil) && m.CutUntil > 0
	}
	// The comparisons also keep NaN out of admission's arithmetic.
	return ok && flags <= flagStopping|flagUnstamped|flagResting && m.Busy >= 0 && m.Busy <= math.MaxFloat32
}

func (m Call) build(b *cryptobyte.Builder) {
	b.AddUint8(kindCall)
	if m.MayRest {
		m.Round |= roundMayRest
	}
	if m.VoidUntil > 0 {
		b.AddUint64(m.Round | roundMarks | roundVoids)
		b.AddUint64(uint64(m.VoidUntil))
	} else {
		b.AddUint64(m.Round | roundMarks)
	}
	for _, note := range m.Notes {
		addField(b, note)
	}
	for _, addr := range m.Coordinators {
		addField(b, []byte(addr))
	}
}

func (m *Call) parse(s *cryptobyte.String) bool {
	if !s.ReadUint64(&m.Round) || m.Round&roundMarks != roundMarks {
		return false
	}
	m.MayRest = m.Round&roundMayRest != 0
	if m.Round&roundVoids != 0 && (!readDuration(s, &m.VoidUntil) || m.VoidUntil == 0) {
		return false
	}
	m.Round &^= roundMarks | roundMayRest | roundVoids
	for topic := range m.Notes {
		if !readField(s, &m.Notes[topic]) {
			return false
		}
	}
	return readRest(s, &m.Coordinators)
}

func (m Hearing) build(b *cryptobyte.Builder) {
	b.AddUint8(kindHearing)
	b.AddUint64(uint64(m.For))
	for _, name := range m.Unheard {
		addField(b, []byte(name))
	}
}

func (m *Hearing) parse(s *cryptobyte.String) bool {
	return readDuration(s, &m.For) && readRest(s, &m.Unheard)
}

func (m Order) build(b *cryptobyte.Builder) {
	b.AddUint8(kindOrder)
	b.AddBytes(m.Challenge[:])
	addField(b, []byte(m.Peer))
	addField(b, []byte(m.UDP))
	addField(b, m.Pass)
	b.AddUint64(uint64(m.Expect))
	b.AddUint64(uint64(m.Patience))
}

func (m *Order) parse(s *cryptobyte.String) bool {
	return s.CopyBytes(m.Challenge[:]) && readField(s, &m.Peer) && readField(s, &m.UDP) && readField(s, &m.Pass) &&
		readDuration(s, &m.Expect) && readDuration(s, &m.Patience)
}

func (m Result) build(b *cryptobyte.Builder) {
	b.AddUint8(kindResult)
	b.AddBytes(m.Challenge[:])
	addField(b, m.Report)
}

func (m *Result) parse(s *cryptobyte.String) bool {
	return s.CopyBytes(m.Challenge[:]) && readField(s, &m.Report)
}

func (m Relay) build(b *cryptobyte.Builder) {
	b.AddUint8(kindRelay)
	addField(b, m.Note)
}

func (m *Relay) parse(s *cryptobyte.String) bool { return readField(s, &m.Note) }

func (m Sync) build(b *cryptobyte.Builder) {
	b.AddUint8(kindSync)
	b.AddUint64(m.Serial)
}

func (m *Sync) parse(s *cryptobyte.String) bool { return s.ReadUint64(&m.Serial) }

func (m Receipt) build(b *cryptobyte.Builder) {
	b.AddUint8(kindReceipt)
	b.AddUint64(m.Serial)
}

func (m *Receipt) parse(s *cryptobyte.String) bool { return s.ReadUint64(&m.Serial) }

func addField(b *cryptobyte.Builder, field []byte) {
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(field) })
}

func readField[T string | []byte](s *cryptobyte.String, out *T) bool {
	var field cryptobyte.String
	ok := s.ReadUint16LengthPrefixed(&field)
	if len(field) > 0 {
		*out = T(field)
	}
	return ok
}

func readRest(s *cryptobyte.String, out *[]string) bool {
	for !s.Empty() {
		var field string
		if !readField(s, &field) {
			return false
		}
		*out = append(*out, field)
	}
	return true
}

func readDuration(s *cryptobyte.String, out *time.Duration) bool {
	var v uint64
	ok := s.ReadUint64(&v)
	*out = time.Duration(v)
	return ok && *out >= 0
}

// Write sends the messages in a single write, so goroutines may share a
// net.Conn.
func Write(w io.Writer, messages ...Message) error {
	b := cryptobyte.NewBuilder(make([]byte, 0, 128))
	for _, m := range messages {
		b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) {
			b.AddUint8(formatOf(m))
			m.build(b)
		})
	}
	frame, err := b.Bytes()
	if err != nil {
		return err
	}
	_, err = w.Write(frame)
	return err
}

// Read returns the next message.
func Read(r io.Reader) (Message, error) {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return nil, err
	}
	s := make(cryptobyte.String, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(r, s); err != nil {
		return nil, err
	}
	var format, kind uint8
	if !s.ReadUint8(&format) || format < firstFormat || !s.ReadUint8(&kind) {
		return nil, fmt.Errorf("%w: format %d", ErrMalformed, format)
	}
	active := version.Cluster(format - formatOffset)
	if err := active.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if kind != kindCall && format != firstFormat {
		return nil, fmt.Errorf("%w: kind %d has no format %d", ErrMalformed, kind, format)
	}
	switch kind {
	case kindBeat:
		return parseWhole(s, (*Beat).parse)
	case kindCall:
		return parseWhole(s, func(m *Call, s *cryptobyte.String) bool {
			m.Version = active
			return m.parse(s)
		})
	case kindOrder:
		return parseWhole(s, (*Order).parse)
	case kindResult:
		return parseWhole(s, (*Result).parse)
	case kindRelay:
		return parseWhole(s, (*Relay).parse)
	case kindHearing:
		return parseWhole(s, (*Hearing).parse)
	case kindSync:
		return parseWhole(s, (*Sync).parse)
	case kindReceipt:
		return parseWhole(s, (*Receipt).parse)
	}
	return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformed, kind)
}

func parseWhole[M Message](s cryptobyte.String, parse func(*M, *cryptobyte.String) bool) (Message, error) {
	var m M
	if !parse(&m, &s) || !s.Empty() {
		return nil, fmt.Errorf("%w: bad %T", ErrMalformed, m)
	}
	return m, nil
}
