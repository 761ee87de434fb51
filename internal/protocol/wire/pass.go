package wire

import (
	"crypto/hmac"
	"encoding/binary"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/mac"
	"regioncheck/internal/pki/sig"
)

const (
	passTermsSize = 1 + 8 // flags, and the deadline and the needed round trip in one number
	passTagSize   = 16
	priorityFlag  = 1
	dataFlag      = 2
	countFlag     = 4 // only with dataFlag
	carryFlag     = 4 // only without it
	deadlineFlag  = 8 // only with dataFlag
	tcpFlag       = 8 // only without it
	formShift     = 4 // the key's form is above those flags
	patientFlag   = 64
	testFlag      = 128
	sparingBit    = 1 << 63 // in that number, and only with carryFlag
	neededBits    = 24      // of microseconds, under 39 of the deadline's milliseconds
	mostNeeded    = 1<<neededBits - 1
	// A patient pass gives up the lowest patienceBits of the needed round trip, which are 3 km, for its patience.
	patienceBits = 5
	patienceMask = 1<<patienceBits - 1
	patienceStep = api.MinPatienceMs * time.Millisecond

	// PassSize is the length of an encoded pass.
	PassSize = passTermsSize + passTagSize
)

// PassKey authenticates passes. A verifier draws a new one for each run and
// tells it to the coordinators.
type PassKey [32]byte

// Pass buys one exchange with one verifier.
type Pass struct {
	Challenge  ChallengeID
	SubjectKey sig.PublicKey
	// KeyForm says how to read SubjectKey. It is under the tag, so a prover cannot choose it.
	KeyForm sig.Form
	// Run is the verifier's current run, so that a restart voids the pass.
	Run uint64
	// Deadline is on the verifier's own monotonic clock. It is rounded down to a millisecond.
	Deadline time.Duration
	// Priority marks a tenant under its fair share, which is shed last.
	Priority bool
	// Data allows a proof of data, which costs the verifier more.
	Data bool
	// Count has a proof of data count its slow answers, which are those that take longer than Needed.
	Count bool
	// Carry allows an Unchecked report. It has no effect with Data.
	Carry bool
	// Sparingly says that the coordinators are short of room, so that only a verifier which is nearly full should use Carry.
	Sparingly bool
	// SignDeadline has the report's signature cover Deadline too. See AppendSigned. It needs Data.
	SignDeadline bool
	// TimeTCP has a report over WebSocket give TCP's round trip. It has no effect with Data, and needs cluster version 4.
	TimeTCP bool
	// Patience, if set, is how long a verifier with time to spare probes until its bound is within Needed. It is rounded down
	// to 100 ms, and Needed to 32 µs. It needs cluster version 4.
	Patience time.Duration
	// Test marks a coordinator's own test, whose report is never submitted for a verdict. It needs cluster version 2.
	Test bool
	// Needed is about the longest round trip that would prove the prover's claim, or 0. Near it, the verifier makes up
	// to MaxProbes. It is rounded down to a microsecond, and is at most 16 s.
	Needed time.Duration
}

// SlotDeadline is the deadline of a time slot's pass, given the verifier's clock in its last heartbeat. It allows a
// challenge's life, and a second for the age of that heartbeat. Saved signatures depend on it, so it cannot change.
func SlotDeadline(clock time.Duration) time.Duration { return clock + 31*time.Second }

// AppendSigned appends what the signature of the pass's report covers ahead of the report's own message. That is nothing
// unless SignDeadline is set. A time slot's passes all name one challenge, and only their deadlines tell them apart.
func (p Pass) AppendSigned(b []byte) []byte {
	if !p.SignDeadline {
		return b
	}
	return binary.BigEndian.AppendUint64(append(b, "regioncheck deadline v1\x00"...), uint64(p.Deadline.Milliseconds()))
}

// PassIssuer issues and opens the passes of one key. It is safe for concurrent
// use.
type PassIssuer struct{ key PassKey }

// NewPassIssuer returns an issuer for the key.
func NewPassIssuer(key PassKey) *PassIssuer {
	return &PassIssuer{key}
}

// Issue encodes a pass. The bytes bind the challenge, the subject's key and the
// run but omit them, since the verifier has all three.
func (i *PassIssuer) Issue(p Pass) []byte {
	b := make([]byte, PassSize)
	b[0] = byte(p.KeyForm) << formShift
	if p.Priority {
		b[0] |= priorityFlag
	}
	if p.Data {
		b[0] |= dataFlag
	}
	if p.Count && p.Data {
		b[0] |= countFlag
	}
	if p.Carry && !p.Data {
		b[0] |= carryFlag
	}
	if p.SignDeadline && p.Data {
		b[0] |= deadlineFlag
	}
	if p.TimeTCP && !p.Data {
		b[0] |= tcpFlag
	}
	needed := uint64(min(max(p.Needed.Microseconds(), 0), mostNeeded))
	if p.Patience >= patienceStep {
		b[0] |= patientFlag
		needed = needed&^patienceMask | uint64(min(p.Patience/patienceStep, patienceMask))
	}
	if p.Test {
		b[0] |= testFlag
	}
	times := uint64(max(p.Deadline.Milliseconds(), 0))<<neededBits&^sparingBit | needed
	if p.Sparingly && p.Carry && !p.Data {
		times |= sparingBit
	}
	binary.BigEndian.PutUint64(b[1:], times)
	tag := i.tag(&p, b[:passTermsSize])
	copy(b[passTermsSize:], tag[:])
	return b
}

// Open returns the pass in a hello, if it was issued for that hello's challenge
// and key and for this run. The caller checks the deadline.
func (i *PassIssuer) Open(hello *Packet, run uint64) (Pass, bool) {
	b := hello.Pass
	if len(b) != PassSize {
		return Pass{}, false
	}
	times := binary.BigEndian.Uint64(b[1:])
	p := Pass{
		Challenge:    hello.Challenge,
		SubjectKey:   hello.SubjectKey,
		KeyForm:      sig.Form(b[0] &^ (testFlag | patientFlag) >> formShift),
		Run:          run,
		Deadline:     time.Duration(times&^sparingBit>>neededBits) * time.Millisecond,
		Priority:     b[0]&priorityFlag != 0,
		Data:         b[0]&dataFlag != 0,
		Count:        b[0]&(dataFlag|countFlag) == dataFlag|countFlag,
		Carry:        b[0]&(dataFlag|carryFlag) == carryFlag,
		Sparingly:    times&sparingBit != 0,
		SignDeadline: b[0]&(dataFlag|deadlineFlag) == dataFlag|deadlineFlag,
		TimeTCP:      b[0]&(dataFlag|tcpFlag) == tcpFlag,
		Test:         b[0]&testFlag != 0,
		Needed:       time.Duration(times&mostNeeded) * time.Microsecond,
	}
	if b[0]&patientFlag != 0 {
		p.Patience = time.Duration(times&patienceMask) * patienceStep
		p.Needed = time.Duration(times&mostNeeded&^patienceMask) * time.Microsecond
	}
	if tag := i.tag(&p, b[:passTermsSize]); !hmac.Equal(tag[:], b[passTermsSize:]) {
		return Pass{}, false
	}
	return p, true
}

func (i *PassIssuer) tag(p *Pass, terms []byte) [passTagSize]byte {
	b := append(append(append(make([]byte, 0, 128), Version), p.Challenge[:]...), p.SubjectKey[:]...)
	b = append(binary.BigEndian.AppendUint64(b, p.Run), terms...)
	sum := mac.Sum(i.key[:], b)
	return [passTagSize]byte(sum[:])
}
