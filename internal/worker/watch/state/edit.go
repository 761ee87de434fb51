package state

import (
	"cmp"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// Remove takes in a removal that is dated atMs. Its Terms stay those that it had.
// It drops what tells where the server was, since the name may be erased.
func (s *Server) Remove(atMs int64, x *Outages) {
	s.leaveSlots(nil, x)
	if s.Site.Left != nil {
		s.Trips.Usual = Usual{}
		s.Score.Witnesses = Witnesses{}
	}
	s.Site = Site{Refuted: s.Site.Refuted}
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		p.Discs = nil
		return true
	})
	s.RemovedMs = atMs
}

// Wait moves a removed server on to a time. Nothing is counted for it.
func (s *Server) Wait(toMs int64) { s.AtMs = max(s.AtMs, toMs) }

// Edit takes in new terms, under which a removed name also returns. Before and after are the outages under each.
//
// Confirmations do not count under a new enrolment. The evidence against the server does, or a host could avoid every flag
// by editing its servers.
func (s *Server) Edit(next Terms, before, after *Outages) {
	old := s.Terms
	if s.RemovedMs != 0 {
		s.Pace.comeBack(s.RemovedMs, s.AtMs, before.down)
		s.RemovedMs = 0
	} else {
		s.leaveSlots(&next, before)
	}
	switch {
	case next.Enrolment != old.Enrolment:
		s.reenrol(next)
	case next.Data != old.Data:
		s.endChecks()
	}
	if next.IntervalMs > old.IntervalMs && s.AtMs > s.Pace.CheckedMs+Patience*old.IntervalMs {
		s.Pace.Fresh = true // Its last check has run out, and must not count again.
	}
	s.Terms = next
	s.cutConfirmation(Patience * next.IntervalMs)
	s.prolongProofs()
	s.enterSlots(&old)
	s.Pace.expect(next.IntervalMs, s.AtMs, after.down)
	if next.Data != "" && (!sameSlots(&old, &next) || old.Data != next.Data) {
		s.Pace.interrupt(s.AtMs, after.down)
	}
}

// endChecks takes in a new commitment or border. No check so far counts under that, whether or not it proved anything.
func (s *Server) endChecks() {
	s.Pace.Fresh = true
	s.cutConfirmation(0)
}

// reenrol drops what was about the parts of the old enrolment that are replaced. A flag that rested on that stays as BeforeEdit.
func (s *Server) reenrol(next Terms) {
	old, was := s.Terms, s.accusation()
	home := s.home()
	moved := !near(home, next.Position)

	s.Terms = next
	s.Pace.Fresh = true
	s.Confirmation = Confirmation{Border: s.Confirmation.Border} // Its witnesses were chosen under that.
	s.LastClean = nil
	s.Last = LastCheck{NoData: s.Last.NoData}
	s.Proofs = s.Proofs.each(func(p *Proof) bool {
		p.Cited = p.Cited.onlySeq()
		return p.Kind != ConfirmedAway && (p.Kind != Elsewhere || next.Position == old.Position)
	})
	if next.Region != old.Region {
		s.Proofs = s.Proofs.overruled()
		s.Confirmation.Border = Hash{}
	}
	if next.Key != old.Key {
		s.Site.Seen = Sighting{}
	}
	s.Site.Home = &home
	if moved || s.Pace.CheckedMs == 0 {
		s.move(home)
	}
	if was.Flagged() && (moved || s.accusation() != was || was.State == api.StateOutside && next.Region != old.Region) {
		s.prove(BeforeEdit)
	}
}

// accusation is how its checks left it standing when it was last heard from, whether or not it was confirmed.
func (s *Server) accusation() Standing {
	alone := s.Copy()
	alone.Neighbours.Shared = false
	standing := alone.standingAt(s.Pace.HeardMs, s.Pace.HeardMs, &Outages{})
	if standing.State == api.StateConfirmed && standing.Flagged() {
		standing.State = api.StateUnconfirmed
	}
	return standing
}

// move takes in a new site. The round trips and witnesses of the old one say nothing about it, but hold again if it goes back.
func (s *Server) move(from api.Point) {
	left := s.Site.Left
	if left == nil && (s.Trips.Usual != Usual{} || s.Score.Witnesses != Witnesses{}) {
		left = &from
	}
	s.Site = Site{Left: left, Refuted: s.Site.Refuted}
	if left != nil && near(*left, s.Terms.Position) {
		s.Site.Home = left
		s.Site.Left = nil
	}
	s.Trips = Trips{Recent: s.Trips.Recent, Doubted: s.Trips.Doubted, Usual: s.Trips.Usual}
	s.Neighbours = Neighbours{}
}

// home is the position by which the server is grouped with its neighbours.
func (s *Server) home() api.Point { return *cmp.Or(s.Site.Home, &s.Terms.Position) }

func near(a, b api.Point) bool { return geo.DistanceKm(geo.Point(a), geo.Point(b)) <= api.SiteErrorKm }
