package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
)

const (
	// MaxName is the longest name that a verifier can have, in bytes.
	MaxName = 64
	// MaxReport is the length of the longest report that carries no answers.
	MaxReport = 2 + 8 + 4 + 5 + 1 + 16 + 1 + MaxName + sig.Size
	// TCPVersion is that of a report that gives TCP's round trip.
	TCPVersion = 4
	// MaxRTT is the longest round trip that a report can hold, over an hour.
	MaxRTT = math.MaxUint32 * time.Microsecond
)

// Status says how an exchange ended.
type Status uint8

// The statuses. Only Measured and Unchecked reports have a round trip.
const (
	// Measured means that at least two answers were valid.
	Measured Status = iota + 1
	// Stalled means that the verifier stopped running during the exchange.
	Stalled
	// ClockJumped means that the verifier's clocks parted during the exchange.
	ClockJumped
	// TooFewAnswers means that fewer than two answers were valid.
	TooFewAnswers
	// NoData means that the answers were not shown to come from the committed data.
	NoData
	// Unchecked means that the verifier was too busy to check the answers, and the report carries them. Its round trip
	// proves nothing until both are found valid, which only the judge does.
	Unchecked
)

// Timed reports whether the report has a round trip. It is for provers, which need not doubt their own answers.
func (s Status) Timed() bool { return s == Measured || s == Unchecked }

// StatusOf returns what an encoded report claims, without decoding the rest.
func StatusOf(report []byte) Status {
	if len(report) < 2 {
		return 0
	}
	return Status(report[1])
}

// String returns the status as a word for logs and metrics.
func (s Status) String() string {
	switch s {
	case Measured:
		return "measured"
	case Stalled:
		return "stalled"
	case ClockJumped:
		return "clock_jumped"
	case TooFewAnswers:
		return "too_few_answers"
	case NoData:
		return "no_data"
	case Unchecked:
		return "unchecked"
	}
	return "unknown"
}

// Report is a verifier's signed account of one exchange.
type Report struct {
	Verifier string
	Run      uint64
	Status   Status
	// Data says that the answers had to come from the committed data, and not only from the key.
	Data bool
	// RTT is the second fastest valid round trip. It is encoded in whole
	// microseconds, rounded up.
	RTT time.Duration
	// Limit is zero unless a proof of data counted its slow answers. Slow is how many of the probes after the first
	// were not shown to be answered from the data within it. It has a meaning only if the status is Measured.
	Limit time.Duration
	Slow  uint8
	// TCP is the least round trip that the kernel measured on the prover's connection, in whole microseconds. It is zero
	// unless the pass asked for it, and never goes with Data. It bounds nothing: whoever ends the connection decides it.
	TCP time.Duration
	// Addr is where the probes went and the answers came from.
	Addr netip.Addr
	// Signature is the verifier's signature of AppendSigned.
	Signature [sig.Size]byte
	// Carried is set if and only if the status is Unchecked.
	Carried *Carried
}

// Append appends the encoded report to b. The bytes omit the challenge and the
// subject's key, which whoever checks the signature must already know.
func (r Report) Append(b []byte) []byte {
	if b = append(r.appendBody(b), r.Signature[:]...); r.Status == Unchecked {
		return r.Carried.Append(b)
	}
	return b
}

// AppendSigned appends the message that the report's signature covers.
func (r Report) AppendSigned(b []byte, challenge ChallengeID, subject sig.PublicKey) []byte {
	return r.AppendSignedOver(b, challenge, subject, nil)
}

// AppendSignedOver is AppendSigned for a challenge that may name a commitment.
func (r Report) AppendSignedOver(b []byte, challenge ChallengeID, subject sig.PublicKey, data *dataproof.Commitment) []byte {
	if r.Status == Unchecked {
		return r.Carried.appendSigned(b, r.Leaf(challenge, subject))
	}
	if r.Data && data != nil {
		b = data.Append(append(b, "regioncheck report v2\x00"...))
	} else {
		b = append(b, "regioncheck report v1\x00"...)
	}
	return r.appendBody(append(append(b, challenge[:]...), subject[:]...))
}

func (r Report) appendBody(b []byte) []byte {
	micros := (min(max(r.RTT, 0), MaxRTT) + time.Microsecond - 1) / time.Microsecond
	version := byte(Version)
	switch {
	case r.Data && r.Limit >= time.Microsecond:
		version = CountVersion
	case r.Data:
		version = DataVersion
	case r.TCP >= time.Microsecond:
		version = TCPVersion
	}
	b = binary.BigEndian.AppendUint64(append(b, version, byte(r.Status)), r.Run)
	b = binary.BigEndian.AppendUint32(b, uint32(micros))
	if version == CountVersion {
		b = append(binary.BigEndian.AppendUint32(b, uint32(r.Limit.Microseconds())), r.Slow)
	}
	addr := r.Addr.Unmap()
	full, size := addr.As16(), addr.BitLen()/8
	b = append(append(b, byte(size)), full[len(full)-size:]...)
	if b = append(append(b, byte(len(r.Verifier))), r.Verifier...); version == TCPVersion {
		b = binary.BigEndian.AppendUint32(b, uint32(min(r.TCP, MaxRTT).Microseconds()))
	}
	return b
}

// ParseReport decodes a report, and does not check its signature. Every report
// has one encoding: Append gives back the same bytes.
func ParseReport(b []byte) (Report, error) { return ParseReportFrom(b, "") }

// ParseReportFrom is ParseReport, and allocates nothing if the report is in the name of the likely verifier.
func ParseReportFrom(b []byte, likely string) (Report, error) {
	if len(b) > 0 && (b[0] < Version || b[0] > TCPVersion) {
		return Report{}, ErrVersion
	}
	var (
		r                  Report
		micros, limit, tcp uint32
		addr, name         cryptobyte.String
	)
	s := cryptobyte.String(b)
	ok := s.Skip(1) && s.ReadUint8((*uint8)(&r.Status)) && s.ReadUint64(&r.Run) && s.ReadUint32(&micros) &&
		(b[0] != CountVersion || s.ReadUint32(&limit) && limit > 0 && s.ReadUint8(&r.Slow)) &&
		s.ReadUint8LengthPrefixed(&addr) && s.ReadUint8LengthPrefixed(&name) &&
		(b[0] != TCPVersion || s.ReadUint32(&tcp) && tcp > 0) && s.CopyBytes(r.Signature[:])
	if ok && r.Status == Unchecked {
		var size int
		r.Carried, size = ReadCarried(s)
		ok = r.Carried != nil && (b[0] == Version || b[0] == TCPVersion) && s.Skip(size)
	}
	if !ok || !s.Empty() || r.Status < Measured || r.Status > Unchecked || len(name) == 0 || len(name) > MaxName {
		return Report{}, ErrMalformed
	}
	r.Data, r.Limit = b[0] == DataVersion || b[0] == CountVersion, time.Duration(limit)*time.Microsecond
	r.TCP = time.Duration(tcp) * time.Microsecond
	if r.Addr, ok = netip.AddrFromSlice(addr); !ok || r.Addr.Is4In6() || r.Status == NoData && !r.Data {
		return Report{}, ErrMalformed
	}
	if r.Verifier, r.RTT = likely, time.Duration(micros)*time.Microsecond; string(name) != likely {
		r.Verifier = string(name)
	}
	return r, nil
}
