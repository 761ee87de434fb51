package state

// This file is the binary form of a Server. It has every field that the JSON form has.

import (
	"net/netip"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/compact"
)

// A Glance is the start of a Server's record, which is quick to read when all of a fleet's are searched.
type Glance struct {
	RemovedMs int64
	Address   netip.Addr
}

// Code only reads.
func (g *Glance) Code(c *compact.Coder) {
	c.Time(&g.RemovedMs)
	c.Address(&g.Address)
	c.SkipRest()
}

// Code makes it a compact.Value.
func (s *Server) Code(c *compact.Coder) {
	c.Time(&s.RemovedMs)
	c.Address(&s.Site.Address)
	c.Time(&s.AtMs)
	s.Neighbours.Usual.code(c)
	c.Bool(&s.Neighbours.Shared)
	s.Pace.code(c)
	s.Confirmation.code(c)
	for i := range compact.List(c, &s.Proofs) {
		s.Proofs[i].code(c)
	}
	s.Score.code(c, &s.Pace.Under)
	s.Trips.code(c)
	s.Last.code(c)
	s.Site.code(c)
	if compact.Tail(c, &s.LastClean) { // Only from cluster version 4.
		s.LastClean.code(c)
	}
}

func (c *Confirmation) code(coder *compact.Coder) {
	coder.Time(&c.AtMs)
	compact.Int(coder, &c.ForMs)
	coder.Array(c.Border[:])
}

func (p *Pace) code(c *compact.Coder) {
	c.Time(&p.CheckedMs)
	c.Time(&p.HeardMs)
	c.Bool(&p.Fresh)
	compact.Int(c, &p.Late)
	compact.Int(c, &p.IntervalMs)
	c.Time(&p.WakesMs)
	compact.Int(c, &p.Reprieves)
	c.Time(&p.LengthenedMs)
	c.Time(&p.GraceMs)
	c.Time(&p.AsleepMs)
}

// withDiscs follows the kind of a proof that has some.
const withDiscs = "+discs"

func (p *Proof) code(c *compact.Coder) {
	marked := string(p.Kind)
	if len(p.Discs) > 0 {
		marked += withDiscs
	}
	compact.Text(c, &marked)
	kind, hasDiscs := strings.CutSuffix(marked, withDiscs)
	if p.Kind == "" { // It is being read.
		p.Kind = Kind(kind)
	}
	c.Time(&p.AtMs)
	compact.Int(c, &p.AgeMs)
	compact.Int(c, &p.LastsMs)
	c.Array(p.Border[:])
	p.Cited.Code(c)
	if hasDiscs {
		for i := range compact.List(c, &p.Discs) {
			codePoint(c, &p.Discs[i].Centre)
			c.Float(&p.Discs[i].RadiusKm)
		}
	}
}

// Code makes it a compact.Value.
func (cited *Citation) Code(c *compact.Coder) {
	compact.Text(c, &cited.Challenge)
	compact.Int(c, &cited.Seq)
	c.Time(&cited.DateMs)
}

func (t *Trips) code(c *compact.Coder) {
	for _, r := range [...]*Reading{&t.Recent[0], &t.Second, &t.Usual.Second, &t.Usual.Anchor, &t.Recent[1], &t.SecondBefore, &t.Recent[2], &t.Held} {
		r.code(c)
	}
	compact.Int(c, &t.Doubted)
	compact.Int(c, &t.HeldRounds)
	compact.Int(c, &t.NearestKm)
	compact.Int(c, &t.Unanchored)
	c.Bool(&t.AnchorSlow)
}

func (r *Reading) code(c *compact.Coder) {
	if c.Has(*r != Reading{}) {
		c.Time(&r.AtMs)
		compact.Int(c, &r.NearKm)
		compact.Int(c, &r.ExcessKm)
		c.Bool(&r.Unreachable)
	}
}

// code also has Pace.Under, in a place that release 0.8.0 skips.
func (t *Score) code(c *compact.Coder, under *BorderMark) {
	compact.Text(c, &t.Witnesses[0])
	compact.Text(c, &t.Witnesses[1])
	c.Time(&t.DoneMs)
	compact.Int(c, &t.Points)
	c.Bool(&t.Flagged)
	// Releases up to 0.7.0 had more ways to score a slot. Their fields are skipped, and written as zeros.
	var unused struct {
		number int
		ms     int64
		flag   bool
		hash   [12]byte
		list   []struct{}
	}
	compact.Int(c, under)
	compact.Int(c, &unused.number)
	c.Time(&t.LearnsMs)
	c.Time(&t.EditedMs)
	for range compact.List(c, &unused.list) {
		c.Array(unused.hash[:])
		compact.Int(c, &unused.number)
		c.Bool(&unused.flag)
		c.Time(&unused.ms)
	}
	c.Time(&unused.ms)
}

func (l *LastCheck) code(c *compact.Coder) {
	l.Cited.Code(c)
	c.Bool(&l.Spoiled)
	c.Bool(&l.Disputed)
	compact.Int(c, &l.NoData)
}

// code leaves out Address, which is in the Glance.
func (s *Site) code(c *compact.Coder) {
	c.Time(&s.AddressMs)
	c.Bool(&s.AddressConfirmed)
	c.Bool(&s.Refuted)
	if compact.Pointer(c, &s.Home) {
		codePoint(c, s.Home)
	}
	if compact.Pointer(c, &s.Left) {
		codePoint(c, s.Left)
	}
	if c.Has(s.Seen != Sighting{}) {
		c.Time(&s.Seen.AtMs)
		compact.Int(c, &s.Seen.LastsMs)
		codePoint(c, &s.Seen.Centre)
		c.Float(&s.Seen.RadiusKm)
	}
}

func codePoint(c *compact.Coder, p *api.Point) {
	c.Float(&p.Lat)
	c.Float(&p.Lon)
}
