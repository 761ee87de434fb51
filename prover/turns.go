package prover

// This file makes exchanges take turns when they would delay one another's answers. A key signs one answer at a time,
// and a probe's wait for it counts as distance. Nothing is ever subtracted from a round trip: see journal/slow-keys.md.

import (
	"cmp"
	"time"
)

// wholeTurn is the weight of an exchange that must run alone. Exchanges run together while their weights sum to no more.
const wholeTurn = 1000

// weightOf is in proportion to the share of its time that the key spends on an exchange with that round trip. A half is
// a whole turn, so most probes find the key idle.
func weightOf(signing, rtt time.Duration) int64 {
	return min(wholeTurn, int64(2*wholeTurn*signing/max(signing+rtt, 1)))
}

// SigningTakes says how long one signature usually takes. A slow key then answers near verifiers one after another.
// Call it before the first Tick.
func (s *Session) SigningTakes(signing time.Duration) {
	s.signing = signing
	s.patience += 2 * signing
}

// weight is a whole turn in a proof of data, where reads for one verifier would delay the answers to the others.
func (s *Session) weight(e *exchange) int64 {
	if s.data != nil {
		return wholeTurn
	}
	return weightOf(s.signing, s.likelyRTT(e))
}

// held reports whether an exchange must wait: as a spare, or for its turn, which comes after those that have begun and
// those of nearer verifiers. One whose hello is overdue holds up no other.
func (s *Session) held(verifier int) bool {
	e := &s.exchanges[verifier]
	if s.data == nil && s.signing == 0 || e.tries > 0 || s.waiting(e) {
		return s.waiting(e)
	}
	total := s.weight(e)
	for i := range s.exchanges {
		other := &s.exchanges[i]
		nearer := cmp.Or(cmp.Compare(other.target.ExpectMicros, e.target.ExpectMicros), i-verifier) < 0
		if (nearer || other.tries > 0) && !other.ended && !s.waiting(other) && (other.answered > 0 || other.tries < 2) {
			total += s.weight(other)
		}
	}
	return total > wholeTurn
}
