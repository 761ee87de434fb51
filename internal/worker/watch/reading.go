package watch

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
)

// The slowest ordinary link takes this many times straight fibre, and 4.5 ms more.
const (
	slowestStretch  = 2.5
	slowestAccessKm = 460
)

// reading compares one check with the stated site, at one verifier near it.
type reading struct {
	AtMs int64 `json:"at_ms,omitzero"`
	// NearKm is the verifier's distance from the site, and ExcessKm how much larger its disc was.
	NearKm   int `json:"near_km,omitzero"`
	ExcessKm int `json:"excess_km,omitzero"`
	// Unreachable stands in for ExcessKm when healthy verifiers got no answers.
	Unreachable bool `json:"unreachable,omitzero"`
}

func (r reading) measured() bool { return r.AtMs != 0 && !r.Unreachable }

func bySpeed(a, b reading) int {
	excess := func(r reading) int {
		if !r.measured() {
			return math.MaxInt
		}
		return r.ExcessKm
	}
	return cmp.Compare(excess(a), excess(b))
}

func quicker(a, b reading) reading {
	if bySpeed(b, a) < 0 {
		return b
	}
	return a
}

// suspicion says what is wrong with a reading from a server at its site, if anything is.
func suspicion(r, usual reading) api.Cause {
	// A farther verifier, picked when the nearest are down, has a longer detour.
	farther := max(1, float64(r.NearKm+nearbyKm)/float64(usual.NearKm+nearbyKm))
	switch excess := float64(r.ExcessKm); {
	case r.Unreachable:
		return api.CauseUnreachable
	case !r.measured():
		return ""
	case excess > (slowestStretch-1)*float64(r.NearKm)+slowestAccessKm:
		return api.CauseTooFar
	case usual.measured() && excess > 2*farther*float64(max(usual.ExcessKm, 0))+2*api.SiteErrorKm:
		return api.CauseSlower
	}
	return ""
}

// readings are what a server's memory keeps of its round trips.
type readings struct {
	// Recent are the best readings of its last few rounds, the latest first. A round is a check, and any others in the
	// half interval after it. Doubted counts the rounds since it was confirmed, up to the length of Recent.
	Recent  [3]reading `json:"recent"`
	Doubted int        `json:"doubted,omitzero"`
	// Second and SecondBefore are the second best of its last two checks, and Usual that of its last confirmation.
	Second       reading `json:"second,omitzero"`
	SecondBefore reading `json:"second_before,omitzero"`
	Usual        reading `json:"usual,omitzero"`
	// Peers is the usual at its position, at the accounts' last comparison of servers. Held is the one that it was last
	// found slower than, and holds for HeldRounds more.
	Peers      reading `json:"peers,omitzero"`
	Held       reading `json:"held,omitzero"`
	HeldRounds int     `json:"held_rounds,omitzero"`
	// NearestKm is how far from its site the nearest verifier was. Unanchored counts the rounds in which a server that was
	// once confirmed has lacked the nearest, since it last answered them in good time.
	NearestKm  int `json:"nearest_km,omitzero"`
	Unanchored int `json:"unanchored,omitzero"`
}

// usual is what its readings are compared with.
func (r *readings) usual(peers reading) reading {
	if r.HeldRounds > 0 {
		peers = quicker(peers, r.Held)
	}
	return cmp.Or(r.Usual, peers)
}

// suspect reports whether all its recent rounds were. A busy machine or link only ever adds delay, so one sound reading
// outweighs the others.
func (r *readings) suspect(usual reading) bool {
	return r.Doubted == len(r.Recent) && !slices.ContainsFunc(r.Recent[:], func(each reading) bool { return suspicion(each, usual) == "" })
}

// compare takes in what is usual at its position. Neighbours that turn slow do not soon excuse it.
func (r *readings) compare(peers reading) {
	if r.Peers = peers; peers.measured() && r.suspect(peers) {
		r.Held, r.HeldRounds = peers, proofLasts
	}
}

// read takes in a check. Unless it was confirmed, one that the service's own trouble may have slowed counts for nothing.
func (r *readings) read(found *findings, confirmed bool, intervalMs int64, down downtime) {
	best, usual := found.best, r.usual(r.Peers)
	if confirmed {
		defer func() { r.Usual, r.Doubted, r.HeldRounds, r.Unanchored = cmp.Or(found.second, r.Usual), 0, 0, 0 }()
	}
	// A suspect server must not be cleared because the verifiers that gave the evidence against it have failed.
	lesser := found.spoiled || found.nearestKm > r.NearestKm+nearbyKm
	if best.AtMs == 0 || !confirmed && (down.disturbs(best.AtMs, patience*intervalMs) || lesser && r.NearestKm != 0 && r.suspect(usual)) {
		return
	}
	r.Second, r.SecondBefore = found.second, r.Second
	sinceMs := down.working(r.Recent[0].AtMs, best.AtMs)
	newRound := r.Doubted == 0 || sinceMs < 0 || sinceMs >= intervalMs/2
	if newRound {
		copy(r.Recent[1:], r.Recent[:])
		r.Doubted, r.HeldRounds = min(r.Doubted+1, len(r.Recent)), max(r.HeldRounds-1, 0)
	} else {
		best = quicker(best, r.Recent[0])
		best.AtMs = r.Recent[0].AtMs
	}
	if r.Recent[0] = best; lesser && r.Unanchored > 0 && !confirmed {
		return
	}
	if r.NearestKm = max(found.nearestKm, 1); suspicion(found.anchor, usual) == "" {
		r.Unanchored = 0
	} else if newRound && r.Usual.measured() && (found.anchor.Unreachable || r.Unanchored > 0) {
		r.Unanchored++
	}
}
