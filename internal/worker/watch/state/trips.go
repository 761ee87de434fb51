package state

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
)

const (
	// The slowest ordinary link takes this many times straight fibre, and 4.5 ms more.
	slowestStretch  = 2.5
	slowestAccessKm = 460
	// NearbyKm is how much farther from a site than the nearest a verifier may be, and still speak for it.
	NearbyKm = 100
	// anchorLasts is for how many intervals a quick reading at a lone anchor outweighs those of later confirmations.
	anchorLasts = 100
)

// A Reading compares one check with the stated site, at one verifier near it. The zero value is none.
type Reading struct {
	AtMs int64 `json:"at_ms,omitzero"`
	// NearKm is the verifier's distance from the site, and ExcessKm how much larger its disc was.
	NearKm   int `json:"near_km,omitzero"`
	ExcessKm int `json:"excess_km,omitzero"`
	// Unreachable stands in for ExcessKm when healthy verifiers got no answers.
	Unreachable bool `json:"unreachable,omitzero"`
}

func (r Reading) measured() bool { return r.AtMs != 0 && !r.Unreachable }

// BySpeed orders readings, the quickest first.
func BySpeed(a, b Reading) int {
	excess := func(r Reading) int {
		if !r.measured() {
			return math.MaxInt
		}
		return r.ExcessKm
	}
	return cmp.Compare(excess(a), excess(b))
}

func quicker(a, b Reading) Reading {
	if BySpeed(b, a) < 0 {
		return b
	}
	return a
}

// standsIn reports whether a reading is from a farther town than the usual one.
func (r Reading) standsIn(usual Reading) bool { return r.NearKm > usual.NearKm+api.SiteErrorKm }

// suspicion says what is wrong with a reading from a server at its site, if anything is.
func suspicion(r, usual Reading) api.Cause {
	// A farther verifier, picked when the nearest are down, has a route of its own, of whose detour the usual says nothing.
	detourKm, unknownKm := (slowestStretch-1)*float64(r.NearKm), 0.0
	if r.standsIn(usual) {
		unknownKm = detourKm
	}
	switch excess := float64(r.ExcessKm); {
	case r.Unreachable:
		return api.CauseUnreachable
	case !r.measured():
		return ""
	case excess > detourKm+slowestAccessKm:
		return api.CauseTooFar
	case usual.measured() && excess > 2*float64(max(usual.ExcessKm, 0))+2*api.SiteErrorKm+unknownKm:
		return api.CauseSlower
	}
	return ""
}

// Trips is what a server's round trips have shown. A round is a check, and any others in the half interval after it.
//
// A busy machine or link only ever adds delay, so one sound reading outweighs the others. A server is suspect after three
// slow rounds in a row at two verifiers. If only the nearest find it slow, or get no answer, that takes ten.
//
// Invariant: one lying verifier makes a server suspect only if no other is as near to its site.
type Trips struct {
	// Recent are the best readings of its last rounds, the latest first. Doubted counts those since it was confirmed.
	Recent  [3]Reading `json:"recent"`
	Doubted int        `json:"doubted,omitzero"`
	// Second and SecondBefore are the second best of its last two checks, which its neighbours are compared with.
	Second       Reading `json:"second,omitzero"`
	SecondBefore Reading `json:"second_before,omitzero"`
	Usual        Usual   `json:"usual,omitzero"`
	// Held is its neighbours' reading that it was last found slower than. It holds for HeldRounds more, even if they turn slow.
	Held       Reading `json:"held,omitzero"`
	HeldRounds int     `json:"held_rounds,omitzero"`
	// NearestKm is how far from its site the nearest verifier was. Unanchored counts the rounds since a server that was once
	// confirmed last answered the nearest in good time, and AnchorSlow says that in the last of them it did answer.
	NearestKm  int  `json:"nearest_km,omitzero"`
	Unanchored int  `json:"unanchored,omitzero"`
	AnchorSlow bool `json:"anchor_slow,omitzero"`
}

// Usual has the second best reading of a server's last confirmation. If that had only one anchor, it also has the quickest of late there.
type Usual struct {
	Second Reading `json:"second,omitzero"`
	Anchor Reading `json:"anchor,omitzero"`
}

// own returns what is usual for the server itself, at the site that it has now.
func (s *Server) own() Usual {
	if s.Site.Left != nil {
		return Usual{}
	}
	return s.Trips.Usual
}

// usual is what its readings are compared with.
func (s *Server) usual() Reading {
	peers := s.Neighbours.Usual
	if s.Trips.HeldRounds > 0 {
		peers = quicker(peers, s.Trips.Held)
	}
	return cmp.Or(s.own().Second, peers)
}

func (t *Trips) suspect(usual Reading) bool {
	sound := func(r Reading) bool { return suspicion(r, usual) == "" }
	return t.Doubted == len(t.Recent) && !slices.ContainsFunc(t.Recent[:], sound)
}

func (s *Server) takeTrip(v *Verdict, down downtime) {
	t, usual := &s.Trips, s.usual()
	// A suspect server must not be cleared because the verifiers that gave the evidence against it have failed.
	lesser := v.Outcome != api.Confirmed && (v.Spoiled || v.NearestKm > t.NearestKm+NearbyKm)
	if v.Best.AtMs == 0 || lesser && t.NearestKm != 0 && t.suspect(usual) {
		return
	}
	if v.Outcome != api.Confirmed && t.suspect(usual) && usual.measured() && v.Best.standsIn(usual) && t.Recent[0].measured() && !t.Recent[0].standsIn(usual) {
		return
	}
	t.SecondBefore = t.Second
	t.Second = v.Second
	newRound := t.Doubted == 0 || down.working(t.Recent[0].AtMs, v.Best.AtMs) >= s.Terms.IntervalMs/2
	t.add(v.Best, newRound)
	if lesser && t.Unanchored > 0 {
		return
	}
	t.NearestKm = max(v.NearestKm, 1)
	own := s.own()
	if own.Anchor.measured() && v.Anchor.NearKm <= own.Anchor.NearKm+NearbyKm { // A farther one stands in while that is down.
		usual = own.Anchor
	}
	switch cause := suspicion(v.Anchor, usual); {
	case cause == "":
		t.Unanchored = 0
	case newRound && own.Second.measured():
		t.Unanchored++
		t.AnchorSlow = cause != api.CauseUnreachable
	}
}

func (t *Trips) add(best Reading, newRound bool) {
	if newRound {
		copy(t.Recent[1:], t.Recent[:])
		t.Doubted = min(t.Doubted+1, len(t.Recent))
		t.HeldRounds = max(t.HeldRounds-1, 0)
	} else {
		best = quicker(best, t.Recent[0])
		best.AtMs = t.Recent[0].AtMs
	}
	t.Recent[0] = best
}

// confirm makes a check the usual one. If it had no second reading the last is kept, unless that is from another site.
func (t *Trips) confirm(found *Findings, moved bool, intervalMs int64) {
	was := t.Usual
	if moved {
		was = Usual{}
	}
	t.Usual = Usual{Second: cmp.Or(found.Second, was.Second)}
	if found.LoneAnchor && found.Anchor.measured() {
		t.Usual.Anchor = found.Anchor
		// One reading can be slow by chance, or be made so just before a move.
		if was.Anchor.NearKm == found.Anchor.NearKm && found.Anchor.AtMs-was.Anchor.AtMs <= anchorLasts*intervalMs {
			t.Usual.Anchor = quicker(found.Anchor, was.Anchor)
		}
	}
	t.Doubted, t.HeldRounds, t.Unanchored = 0, 0, 0
}
