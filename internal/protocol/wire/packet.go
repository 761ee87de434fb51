// Package wire encodes what provers and verifiers say to each other: packets,
// the passes that buy an exchange, and the signed reports that end one.
// docs/protocol.md and README.md describe the formats.
package wire

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
)

// Version is the first byte of every packet and report.
const Version = 1

// An exchange has up to UsualProbes nonces, or up to MaxProbes if its round trip is
// near the one that its pass needs, or up to MaxClose if it is very near, or up to
// MaxWanted if its hello wants them or it proves data. They are numbered from 1.
const (
	UsualProbes = 3
	MaxProbes   = 8
	MaxClose    = 16
	MaxWanted   = 32
)

const (
	// HeaderSize is the length of the version, kind and challenge id, with
	// which every packet starts.
	HeaderSize = 2 + len(ChallengeID{})
	// MaxPacket is the length of a hello, which is padded so that no reply to one is
	// longer: a verifier is then no use as an amplifier.
	MaxPacket = 192
)

// Subprotocol names the exchange in a WebSocket handshake. With EarlySubprotocol, the URL may carry the hello, in
// unpadded base64url, as the query's HelloParameter. KeptSubprotocol allows that too, and lets the verifier keep the
// connection for another exchange.
const (
	Subprotocol      = "regioncheck.v1"
	EarlySubprotocol = "regioncheck.v2"
	KeptSubprotocol  = "regioncheck.v3"
	HelloParameter   = "hello"
)

// AppendKeep appends the packet that goes just before a report or a refusal, to say for how long its connection will be kept.
func AppendKeep(b []byte, id ChallengeID, life time.Duration) []byte {
	return binary.BigEndian.AppendUint16(append(append(b, Version, byte(KindKeep)), id[:]...), uint16(life/time.Second))
}

// A probe's status and an answer's stop bit stand above the number, in the same byte.
const (
	statusShift = 6
	stopBit     = 1 << 7
	// These are in the byte that follows a hello's commitment.
	statusFlag, uncheckedFlag = 1, 2
)

// Progress is the status on a probe: how the answers so far compare with the round trip that the pass needs. It is
// advice, from answers that have not been checked.
type Progress uint8

// A verifier that sends any but NoProgress heeds the stop bit.
const (
	NoProgress Progress = iota
	// Open means that it is too early to say.
	Open
	// Enough means that two answers were within the needed round trip, or that none is needed.
	Enough
	// Short means that even the fastest was well over it.
	Short
)

// Errors from the parsers.
var (
	ErrMalformed   = errors.New("malformed packet or report")
	ErrVersion     = errors.New("unknown protocol version")
	ErrChallengeID = errors.New("a challenge id is 48 hexadecimal digits")
)

// ChallengeID names a challenge: 6 bytes of Unix milliseconds, then 18 of hash.
type ChallengeID [24]byte

// year2109 is the first byte of an id of that year. No check's is as high.
const year2109 = 4

// NewSurveyID names an exchange between two verifiers.
func NewSurveyID() (id ChallengeID) {
	_, _ = rand.Read(id[:]) // never fails
	id[0] = max(id[0], year2109)
	return id
}

// IsSurvey reports whether the id is of no check, in any cell. Release 0.5.1 draws its surveys' ids wholly at random,
// so one in 64 of those fails this, like an exchange that is lost.
func (id ChallengeID) IsSurvey() bool { return id[0] >= year2109 }

// IssuedMs returns when a check's challenge was issued, which its first six bytes say.
func (id ChallengeID) IssuedMs() int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }

// ParseChallengeID reads the form that String writes.
func ParseChallengeID(text string) (ChallengeID, error) {
	var id ChallengeID
	if len(text) != 2*len(id) {
		return ChallengeID{}, ErrChallengeID
	}
	if _, err := hex.Decode(id[:], []byte(text)); err != nil {
		return ChallengeID{}, ErrChallengeID
	}
	return id, nil
}

// String returns the id in hexadecimal.
func (id ChallengeID) String() string { return hex.EncodeToString(id[:]) }

// Nonce is the random number that a probe asks the prover to sign.
type Nonce [16]byte

// Kind says what a packet is.
type Kind uint8

// The kinds of packet. Provers send hellos, answers and openings, and verifiers the rest.
const (
	KindHello Kind = iota + 1
	KindProbe
	KindAnswer
	KindReport
	KindRefusal
	KindDemand
	KindOpening
	KindKeep // only over WebSocket, where the transport reads it
	// A coordinator sends a KindRollCall, and is answered with a KindPresent. See RollPacket.
	KindRollCall
	KindPresent
)

// Refusal says why a verifier will not start an exchange.
type Refusal uint8

// The refusals. None of them spends the pass.
const (
	// Busy means that the verifier is falling behind, or is stopping.
	Busy Refusal = iota + 1
	// BadPass means that the pass is forged, expired or for an earlier run.
	BadPass
)

// Packet is one datagram or WebSocket message. Kind says which of the fields
// after Challenge it uses.
type Packet struct {
	Kind      Kind
	Challenge ChallengeID

	SubjectKey sig.PublicKey  // hello
	Pass       []byte         // hello; PassSize bytes
	Wanted     uint8          // hello; how many probes the prover would like, or 0
	WantStatus bool           // hello; the prover can read a probe's Progress
	MayCarry   bool           // hello; the prover can take an Unchecked report
	Progress   Progress       // probe
	Stop       bool           // answer; the prover wants no more probes
	Number     uint8          // probe, answer and opening; from 1 to MaxWanted
	Blocks     uint8          // probe; how many its nonce picks in a proof of data, or else 0
	Place      uint8          // opening; which of the probe's blocks it is, from 0
	Nonce      Nonce          // probe and answer
	Signature  [sig.Size]byte // answer; of AppendAnswerSigned
	Report     []byte         // report; for ParseReport
	Refusal    Refusal        // refusal
	// Data is a hello's commitment if it has one, the numbers of the answers that a demand wants opened, or
	// an opening's block and path.
	Data []byte
}

// Append appends the encoded packet to b.
func (p *Packet) Append(b []byte) []byte {
	start := len(b)
	b = append(append(b, Version, byte(p.Kind)), p.Challenge[:]...)
	switch p.Kind {
	case KindHello:
		b = append(append(append(b, p.SubjectKey[:]...), p.Pass...), p.Wanted)
		var padding [MaxPacket]byte
		b = append(append(b, p.Data...), padding[min(len(p.Data), dataproof.CommitmentSize):dataproof.CommitmentSize]...)
		b = append(b, codec.Flag(p.WantStatus, statusFlag)|codec.Flag(p.MayCarry, uncheckedFlag))
		b = append(b, padding[min(len(b)-start, MaxPacket):]...)
	case KindProbe:
		if b = append(append(b, byte(p.Progress)<<statusShift|p.Number), p.Nonce[:]...); p.Blocks > 0 {
			b = append(b, p.Blocks)
		}
	case KindAnswer:
		number := p.Number
		if p.Stop {
			number |= stopBit
		}
		b = append(append(append(b, number), p.Nonce[:]...), p.Signature[:]...)
	case KindReport:
		b = append(b, p.Report...)
	case KindRefusal:
		b = append(b, byte(p.Refusal))
	case KindDemand:
		b = append(b, p.Data...)
	case KindOpening:
		b = append(append(b, p.Number, p.Place), p.Data...)
	}
	return b
}

// longest returns the greatest length of a packet that begins like b, which has more than a header.
func longest(b []byte) int {
	switch {
	case Kind(b[1]) == KindOpening:
		return MaxOpening
	case Kind(b[1]) == KindReport && StatusOf(b[HeaderSize:]) == Unchecked:
		return MaxReply
	}
	return MaxPacket
}

// ParsePacket decodes a packet. Its Pass, Report and Data are parts of b.
func ParsePacket(b []byte) (Packet, error) {
	if len(b) <= HeaderSize || len(b) > longest(b) {
		return Packet{}, ErrMalformed
	}
	if b[0] != Version {
		return Packet{}, ErrVersion
	}
	p := Packet{Kind: Kind(b[1]), Challenge: ChallengeID(b[2:])}
	const probeSize = 1 + len(p.Nonce)
	body := b[HeaderSize:]
	number := body[0]
	switch p.Kind {
	case KindProbe:
		p.Progress, number = Progress(number>>statusShift), number&(1<<statusShift-1)
	case KindAnswer:
		p.Stop, number = number&stopBit != 0, number&^stopBit
	}
	numbered := number >= 1 && number <= MaxWanted
	switch {
	case p.Kind == KindHello && len(b) == MaxPacket:
		p.SubjectKey, p.Pass = sig.PublicKey(body), body[len(p.SubjectKey):][:PassSize]
		rest := body[len(p.SubjectKey)+PassSize:]
		if p.Wanted = rest[0]; [dataproof.CommitmentSize]byte(rest[1:]) != [dataproof.CommitmentSize]byte{} {
			p.Data = rest[1:][:dataproof.CommitmentSize]
		}
		flags := rest[1+dataproof.CommitmentSize]
		p.WantStatus, p.MayCarry = flags&statusFlag != 0, flags&uncheckedFlag != 0
	case p.Kind == KindProbe && len(body) == probeSize && numbered:
		p.Number, p.Nonce = number, Nonce(body[1:])
	case p.Kind == KindProbe && len(body) == probeSize+1 && numbered && body[probeSize]-1 < dataproof.MaxSampled:
		p.Number, p.Nonce, p.Blocks = number, Nonce(body[1:]), body[probeSize]
	case p.Kind == KindAnswer && len(body) == probeSize+sig.Size && numbered:
		p.Number, p.Nonce, p.Signature = number, Nonce(body[1:]), [sig.Size]byte(body[probeSize:])
	case p.Kind == KindReport:
		p.Report = body
	case p.Kind == KindRefusal && len(body) == 1:
		p.Refusal = Refusal(body[0])
	case p.Kind == KindDemand && !slices.ContainsFunc(body, func(number uint8) bool { return number-1 >= MaxWanted }):
		p.Data = body
	case p.Kind == KindOpening && len(body) >= 2 && numbered:
		p.Number, p.Place, p.Data = number, body[1], body[2:]
	default:
		return Packet{}, ErrMalformed
	}
	return p, nil
}

// AppendAnswerSigned appends the message that a prover signs to answer a probe.
// It names its purpose, so the signature is of no use anywhere else.
func AppendAnswerSigned(b []byte, challenge ChallengeID, verifier string, nonce Nonce) []byte {
	b = append(b, "regioncheck answer v1\x00"...)
	return append(append(append(b, challenge[:]...), nonce[:]...), verifier...)
}

// Peek returns a packet's kind and challenge without decoding the rest.
func Peek(b []byte) (Kind, ChallengeID, bool) {
	if len(b) <= HeaderSize || b[0] != Version {
		return 0, ChallengeID{}, false
	}
	return Kind(b[1]), ChallengeID(b[2:]), true
}
