package prover

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

const (
	// retrySlack is how much longer than a round trip a reply may take before
	// the packet is repeated. It doubles with each try. A needless repeat costs
	// two packets and never spoils a measurement, so it is short, though longer
	// than a busy verifier lets packets wait.
	retrySlack = 10 * time.Millisecond
	// minTries is how often a packet is sent before its verifier is left.
	minTries = 3
	// minPatience is the shortest silence after which a verifier is left. One
	// that has stopped for this long will void the exchange anyway.
	minPatience = 50 * time.Millisecond
	// While the fewest reports that can confirm hang on verifiers that are
	// silent, the prover is quorumPatience times as patient.
	quorumPatience = 4
	// Until some verifier has replied, the prover's own link may be the slow one.
	linkPatience = 20

	never = time.Duration(math.MaxInt64)
)

// Signer signs with the subject's key. A P-256 signature is ECDSA's r and then s, of the message's SHA-256.
type Signer interface {
	Sign(message []byte) [64]byte
}

// Session is one prover's side of the exchanges of one challenge, with no
// sockets and no clock. Call Tick to start it and whenever Deadline has come,
// and Receive with each packet, until it is Done. Times are on any steady
// clock. A Session is not safe for concurrent use.
type Session struct {
	challenge wire.ChallengeID
	subject   sig.PublicKey
	signer    Signer
	send      func(verifier int, packet []byte)
	data      *dataProof    // nil if only the key is proven
	signing   time.Duration // how long a signature takes, or 0 if that is too little to matter

	exchanges []exchange
	open      int // exchanges that have not ended
	measured  int // reports that hold a round trip
	spares    sparesState
	reports   [][]byte
	// access is the least by which any reply has been later than expected. It
	// stands for the prover's own link when a verifier has not replied yet.
	access time.Duration
	// patience is how long a verifier may usually be silent before the prover gives up on it.
	patience time.Duration
	// allowance is the challenge's PatienceMs, which runs from began. met counts the reports within their needed round trips.
	// Sessions that each have a part of the challenge share it.
	allowance, began time.Duration
	met              *atomic.Int32
	scratch          [wire.MaxPacket]byte
}

// exchange is the conversation with one verifier. The prover's last packet is
// repeated until the verifier replies with something new.
type exchange struct {
	target            *api.Target
	ended             bool
	replied, reported bool
	answered          uint8         // the last probe answered, or 0 while saying hello
	progress          wire.Progress // as that probe told it
	nonce             wire.Nonce
	answer            [sig.Size]byte
	picks             *[1 + wire.MaxWanted]pick // by probe, in a proof of data
	asked             bool                      // an answer has gone since the last demand
	missing           int                       // how many answers the last demand named

	tries       int
	first, last time.Duration // when the last packet was first and last sent
	rtt         time.Duration // the quickest reply so far, or never
}

// NewSession prepares a session. It calls send with an index into the
// challenge's Verifiers and a packet that is valid only during the call.
func NewSession(challenge *api.Challenge, signer Signer, send func(verifier int, packet []byte)) (*Session, error) {
	id, err := wire.ParseChallengeID(challenge.ID)
	if err != nil {
		return nil, err
	}
	subject, err := sig.ParseSubjectKey(challenge.SubjectKey)
	if err != nil {
		return nil, fmt.Errorf("the challenge's subject key: %w", err)
	}
	n := len(challenge.Verifiers)
	if n == 0 {
		return nil, errors.New("the challenge names no verifiers")
	}
	s := &Session{
		challenge: id, subject: subject.Bytes, signer: signer, send: send,
		exchanges: make([]exchange, n), open: n, reports: make([][]byte, 0, n), access: never,
		patience: patienceFor(challenge.Verifiers), allowance: micros(1000 * int64(challenge.PatienceMs)), began: never,
	}
	if s.allowance > 0 {
		s.met = new(atomic.Int32)
	}
	first := 0
	for i := range s.exchanges {
		target := &challenge.Verifiers[i]
		if len(target.Pass) != wire.PassSize {
			return nil, fmt.Errorf("the pass for %q has %d bytes, not %d", target.ID, len(target.Pass), wire.PassSize)
		}
		s.exchanges[i] = exchange{target: target, rtt: never}
		if !target.Spare {
			first++
		}
	}
	s.needSparesIf(first < api.MinVerifiers) // as in a part of a challenge
	return s, nil
}

// WaitAtLeast sets the shortest silence after which a verifier is left, for a transport that is slower to repair a loss.
func (s *Session) WaitAtLeast(silence time.Duration) { s.patience = max(s.patience, silence) }

// Done reports whether waiting longer cannot help.
func (s *Session) Done() bool {
	for i := range s.exchanges {
		if e := &s.exchanges[i]; !e.ended && (!e.target.Spare || s.spares == sparesNeeded) {
			return false
		}
	}
	return true
}

// Reports returns the verifiers' reports so far, in the order of their arrival.
// Void ones are included, so that the evidence can say why they do not count.
func (s *Session) Reports() [][]byte { return s.reports }

// Deadline returns when Tick is next needed. Tick and Receive both change it.
// It has no meaning once the session is Done.
func (s *Session) Deadline() time.Duration {
	deadline := never
	for i := range s.exchanges {
		if e := &s.exchanges[i]; !e.ended && !s.held(i) {
			deadline = min(deadline, s.retryAt(e), s.leaveAt(e))
		}
	}
	return deadline
}

// Tick sends the hellos, repeats packets that have had no reply, and leaves
// verifiers that stay silent.
func (s *Session) Tick(now time.Duration) {
	for i := range s.exchanges {
		switch e := &s.exchanges[i]; {
		case e.ended || s.held(i):
		case now >= s.leaveAt(e):
			s.Leave(i)
		case e.tries == 0 || now >= s.retryAt(e):
			s.noteTry(e)
			s.transmit(now, i)
		}
	}
	s.callSpares(now)
}

// Receive takes a packet from the verifier with that index, and answers it at
// once if it is a new probe. It ignores junk and duplicates, and does not keep
// the packet.
func (s *Session) Receive(now time.Duration, verifier int, packet []byte) {
	e := &s.exchanges[verifier]
	p, err := wire.ParsePacket(packet)
	if err != nil || e.ended || e.tries == 0 || p.Challenge != s.challenge {
		return
	}
	e.replied = true
	switch {
	case p.Kind == wire.KindProbe && p.Number > e.answered:
		e.rtt = min(e.rtt, now-e.first)
		s.access = min(s.access, max(e.rtt-micros(e.target.ExpectMicros), 0))
		e.answered, e.nonce, e.tries = p.Number, p.Nonce, 0
		s.noteProbe(e, &p)
		e.answer = s.signer.Sign(s.signed(e, &p))
		answer := s.transmit(now, verifier)
		if s.data != nil && p.Number > 1 { // If it were lost, its repeat would count as a slow answer.
			s.send(verifier, answer)
		}
	case p.Kind == wire.KindDemand && s.data != nil:
		s.answerDemand(now, verifier, p.Data)
	case p.Kind == wire.KindReport:
		report, err := wire.ParseReport(p.Report)
		if err != nil || report.Verifier != e.target.ID {
			return
		}
		if report.Status.Timed() {
			s.measured++
		}
		e.reported = true
		s.noteReport(e, &report)
		s.reports = append(s.reports, slices.Clone(p.Report))
		s.end(e)
	case p.Kind == wire.KindRefusal && e.answered == 0:
		s.Leave(verifier)
	}
	s.callSpares(now)
}

// Leave gives up on a verifier that is known to be out of reach.
func (s *Session) Leave(verifier int) {
	if e := &s.exchanges[verifier]; !e.ended {
		s.needSparesIf(!e.target.Spare)
		s.end(e)
	}
}

func (s *Session) end(e *exchange) {
	e.ended = true
	s.open--
}

// transmit sends the exchange's current packet, and returns it.
func (s *Session) transmit(now time.Duration, verifier int) []byte {
	e := &s.exchanges[verifier]
	if e.tries == 0 {
		e.first = now
	}
	e.last, s.began = now, min(s.began, now)
	e.tries++
	p := wire.Packet{Kind: wire.KindHello, Challenge: s.challenge, SubjectKey: s.subject, Pass: e.target.Pass, WantStatus: true, MayCarry: true}
	if e.answered > 0 {
		p.Kind, p.Number, p.Nonce, p.Signature = wire.KindAnswer, e.answered, e.nonce, e.answer
		p.Stop, e.asked = s.stops(e), true
	} else if s.data != nil {
		p.Data = s.data.encoded
	}
	packet := p.Append(s.scratch[:0])
	s.send(verifier, packet)
	return packet
}

func (s *Session) likelyRTT(e *exchange) time.Duration {
	switch {
	case e.rtt != never:
		return e.rtt
	case s.access != never:
		return micros(e.target.ExpectMicros) + s.access
	}
	return micros(e.target.ExpectMicros)
}

// wait returns how long the given try of a packet waits for its reply. An answer's time runs from before it was signed.
func (s *Session) wait(e *exchange, try int) time.Duration {
	rtt := s.likelyRTT(e) + s.signing
	const maxDoublings = 6
	return rtt + rtt/8 + retrySlack<<min(try-1, maxDoublings)
}

func (s *Session) retryAt(e *exchange) time.Duration {
	if e.tries == 0 {
		return 0
	}
	return e.last + s.wait(e, e.tries)
}

// leaveAt returns when a silent verifier is given up. Patience grows with the
// distance to the verifiers, and with the delay of the prover's own link.
func (s *Session) leaveAt(e *exchange) time.Duration {
	if e.tries < minTries {
		return never
	}
	patience := s.patience
	switch need := min(api.MinVerifiers, len(s.exchanges)); {
	case s.access == never:
		patience *= linkPatience
	case s.measured < need && s.measured+s.open >= need:
		patience = quorumPatience*patience + 2*s.access
	default:
		patience += 2 * s.access
	}
	if e.tries == minTries {
		return max(e.first+patience, e.last+s.wait(e, 1))
	}
	return e.first + patience
}

// patienceFor is ample time for a reply from any of the verifiers. It follows the farthest one, and not the bound, which
// is long in a large region. A lone verifier says little about where the prover is, so only its bound counts.
func patienceFor(targets []api.Target) time.Duration {
	var expected, bound time.Duration
	for i := range targets {
		expected, bound = max(expected, micros(targets[i].ExpectMicros)), max(bound, micros(targets[i].BoundMicros))
	}
	if len(targets) == 1 {
		expected = bound
	}
	return max(minPatience, min(4*expected, 2*bound))
}

// micros converts a time from a challenge, within limits that no real one
// reaches.
func micros(n int64) time.Duration {
	return time.Duration(min(max(n, 0), api.ChallengeLife.Microseconds())) * time.Microsecond
}
