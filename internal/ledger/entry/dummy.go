package entry

import (
	"math"

	"regioncheck/internal/protocol/wire"
)

// Dummy returns a proposal that only loads the ledger, with about so many bytes of body. It is replicated and synced like any
// other. It has expired at any time, so applying it changes nothing.
func Dummy(body int) Proposal {
	return Proposal{ExpiresMs: math.MinInt64, Tenant: "-", Body: make([]byte, min(max(body, 0), MaxBody))}
}

// IsDummy reports whether Dummy made the proposal.
func (p *Proposal) IsDummy() bool { return p.ExpiresMs == math.MinInt64 && p.ID == wire.ChallengeID{} }
