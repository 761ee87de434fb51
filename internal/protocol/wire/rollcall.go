package wire

import (
	"crypto/subtle"
	"encoding/binary"
	"time"

	"regioncheck/internal/pki/mac"
)

const (
	rollTagSize = 16
	// An answer is as long as its call, so a verifier is no use as an amplifier.
	untimedRollPacket = HeaderSize + 4*8 + rollTagSize
	// MaxRollPacket is the length of one that is Timed.
	MaxRollPacket = untimedRollPacket + 8
)

// A RollPacket is a coordinator's call for a sign of life, or a verifier's answer, which repeats the call's fields.
type RollPacket struct {
	// Kind is KindRollCall or KindPresent.
	Kind Kind
	// Challenge, unless it is zero, asks when that challenge's exchange began.
	Challenge ChallengeID
	// Caller is random. It tells the coordinator which verifier answers, and that the call was its own.
	Caller uint64
	// Round is when the call was made, on the coordinator's clock.
	Round time.Duration

	// StalledUntil and Began are on the verifier's clock, and zero in a call. Began is also zero for an unknown exchange.
	StalledUntil, Began time.Duration
	// Timed says that the packet has a Clock. In an answer that is the verifier's, read after the call arrived.
	Timed bool
	Clock time.Duration
}

// A RollKey authenticates the roll calls of one run of one verifier, in both directions.
type RollKey [32]byte

// RollKey derives the run's key for roll calls.
func (k PassKey) RollKey() RollKey { return mac.Sum(k[:], []byte("roll call")) }

// Append appends the packet and its tag.
func (k *RollKey) Append(b []byte, p RollPacket) []byte {
	start := len(b)
	b = append(append(b, Version, byte(p.Kind)), p.Challenge[:]...)
	for _, field := range [...]uint64{p.Caller, uint64(p.Round), uint64(p.StalledUntil), uint64(p.Began)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	if p.Timed {
		b = binary.BigEndian.AppendUint64(b, uint64(p.Clock))
	}
	tag := mac.Sum(k[:], b[start:])
	return append(b, tag[:rollTagSize]...)
}

// Made reports whether b was appended with this key.
func (k *RollKey) Made(b []byte) bool {
	if !hasRollSize(b) {
		return false
	}
	body := len(b) - rollTagSize
	tag := mac.Sum(k[:], b[:body])
	return subtle.ConstantTimeCompare(tag[:rollTagSize], b[body:]) == 1
}

// ParseRollPacket reads a packet of that kind. Believe nothing in it before RollKey.Made.
func ParseRollPacket(b []byte, want Kind) (RollPacket, bool) {
	kind, challenge, _ := Peek(b)
	if kind != want || !hasRollSize(b) {
		return RollPacket{}, false
	}
	field := func(i int) time.Duration { return time.Duration(binary.BigEndian.Uint64(b[HeaderSize+8*i:])) }
	p := RollPacket{
		Kind: kind, Challenge: challenge, Caller: uint64(field(0)), Round: field(1),
		StalledUntil: field(2), Began: field(3), Timed: len(b) == MaxRollPacket,
	}
	if p.Timed {
		p.Clock = field(4)
	}
	return p, true
}

func hasRollSize(b []byte) bool { return len(b) == untimedRollPacket || len(b) == MaxRollPacket }
