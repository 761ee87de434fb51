package search

import "math/bits"

// hold is the three greatest slacks that verifiers give against one threat, up to model.high, and whose they are. The
// third decides: where fewer verifiers are needed, the first ones are given.
type hold struct {
	first, second, third float32
	by                   [3]int32
}

const nobody = -1

func (h *hold) raise(slack float32, by int32) {
	switch {
	case slack <= h.third:
	case slack <= h.second:
		h.third, h.by[2] = slack, by
	case slack <= h.first:
		*h = hold{h.first, slack, h.second, [3]int32{h.by[0], by, h.by[1]}}
	default:
		*h = hold{slack, h.first, h.second, [3]int32{by, h.by[0], h.by[1]}}
	}
}

// slack is how far the site's disc, of that radius, stops short of threat t.
func (m *model) slack(p *prover, r, t int, s *site, radius float32) float32 {
	limit := s.views[r].depthKm
	if t != p.threats.from {
		limit = s.at.Km(m.threats[t])
	}
	if slack := limit - radius; slack < m.high {
		return slack
	}
	return m.high
}

// holdAmong works out the hold that some sites have on threat t of a prover in region r.
func (m *model) holdAmong(p *prover, r, t int, sites []int32) hold {
	h := hold{leastSlack, leastSlack, leastSlack, [3]int32{nobody, nobody, nobody}}
	if t == p.threats.from {
		h.raise(m.high, nobody)
	}
	if !p.spare {
		h.raise(m.high, nobody)
	}
	for _, i := range sites {
		s := &m.sites[i]
		if h.raise(m.slack(p, r, t, s, p.radius(s)), i); h.third == m.high {
			break
		}
	}
	return h
}

// proof sums up a prover's holds.
type proof struct {
	weak    uint64 // a bit for each threat that is not held in full
	holders uint64 // a bit for each holder's number, modulo 64
	weakest int32  // the index of that threat
	slack   float32
	lacking float32 // the km that all its holds fall short by
}

// value is the chance of a confirmation. Below 0 it goes on falling slowly, so that a search can climb towards a proof
// that takes several more verifiers.
func (m *model) value(slack, lacking float32) float32 {
	if slack > m.low {
		return (slack - m.low) / (m.high - m.low)
	}
	return -0.03 * lacking / (lacking + 500)
}

// proofs is how well a fleet proves each prover. What is done to it can be undone.
type proofs struct {
	*model
	near   [][]int32 // for each region, the verifiers that may help
	holds  []hold
	each   []proof
	shares []float64 // of each region

	oldHolds  []saved[hold]
	oldProofs []saved[proof]
}

type saved[T any] struct {
	index int
	was   T
}

func newProofs(m *model) *proofs {
	f := &proofs{
		model: m, near: make([][]int32, len(m.regions)), shares: make([]float64, len(m.regions)),
		holds: make([]hold, len(m.threats)), each: make([]proof, len(m.provers)),
	}
	for r, provers := range m.regions {
		for i := provers.from; i < provers.to; i++ {
			p := &m.provers[i]
			for t := p.threats.from; t < p.threats.to; t++ {
				f.holds[t] = m.holdAmong(p, r, t, nil)
			}
			f.sumUp(r, i)
		}
	}
	return f
}

func (f *proofs) set(t int, h hold) {
	f.oldHolds = append(f.oldHolds, saved[hold]{t, f.holds[t]})
	f.holds[t] = h
}

func (f *proofs) sumUp(r, i int) {
	p, old := &f.provers[i], f.each[i]
	now := proof{slack: f.high}
	for k, h := range f.holds[p.threats.from:p.threats.to] {
		now.holders |= 1<<(h.by[0]&63) | 1<<(h.by[1]&63) | 1<<(h.by[2]&63)
		if h.third < f.high {
			now.weak |= 1 << k
			now.lacking += 3*f.high - h.first - h.second - h.third
			if h.third < now.slack {
				now.slack, now.weakest = h.third, int32(p.threats.from+k)
			}
		}
	}
	f.oldProofs = append(f.oldProofs, saved[proof]{i, old})
	f.each[i] = now
	f.shares[r] += float64(p.weight) * float64(f.value(now.slack, now.lacking)-f.value(old.slack, old.lacking))
}

// join counts a new verifier's discs in region r.
func (f *proofs) join(r int, verifier int32) {
	s := &f.sites[verifier]
	for i := f.regions[r].from; i < f.regions[r].to; i++ {
		weak := f.each[i].weak
		if weak == 0 {
			continue
		}
		p := &f.provers[i]
		radius, before := p.radius(s), len(f.oldHolds)
		for ; weak != 0; weak &= weak - 1 {
			t := p.threats.from + bits.TrailingZeros64(weak)
			if h, slack := f.holds[t], f.slack(p, r, t, s, radius); slack > h.third {
				h.raise(slack, verifier)
				f.set(t, h)
			}
		}
		if len(f.oldHolds) > before {
			f.sumUp(r, i)
		}
	}
}

// leave finds others to hold what some verifiers held in region r. They must be out of near already.
func (f *proofs) leave(r int, gone func(verifier int32) bool, marks uint64) {
	for i := f.regions[r].from; i < f.regions[r].to; i++ {
		if f.each[i].holders&marks == 0 {
			continue
		}
		p, before := &f.provers[i], len(f.oldHolds)
		for t := p.threats.from; t < p.threats.to; t++ {
			if h := &f.holds[t]; gone(h.by[0]) || gone(h.by[1]) || gone(h.by[2]) {
				f.set(t, f.holdAmong(p, r, t, f.near[r]))
			}
		}
		if len(f.oldHolds) > before {
			f.sumUp(r, i)
		}
	}
}

// gain is what a verifier at the site would add to region r's share. For speed it leaves out the slow climb of
// provers whose weakest threat it does not help.
func (f *proofs) gain(r int, s *site) (gain float32) {
	for i := f.regions[r].from; i < f.regions[r].to; i++ {
		now := &f.each[i]
		if now.weak == 0 {
			continue
		}
		p := &f.provers[i]
		radius := p.radius(s)
		if now.slack > leastSlack && f.slack(p, r, int(now.weakest), s, radius) <= now.slack {
			continue
		}
		least, lacking := f.high, now.lacking
		for weak := now.weak; weak != 0; weak &= weak - 1 {
			t := p.threats.from + bits.TrailingZeros64(weak)
			h := &f.holds[t]
			slack := max(f.slack(p, r, t, s, radius), h.third)
			least, lacking = min(least, slack, h.second), lacking-(slack-h.third)
		}
		gain += p.weight * (f.value(least, max(lacking, 0)) - f.value(now.slack, now.lacking))
	}
	return gain
}

// rollBack undoes all but the first so many changes to holds and to proofs.
func (f *proofs) rollBack(holds, each int) {
	f.oldHolds, f.oldProofs = restore(f.holds, f.oldHolds, holds), restore(f.each, f.oldProofs, each)
}

func restore[T any](values []T, log []saved[T], keep int) []saved[T] {
	for i := len(log) - 1; i >= keep; i-- {
		values[log[i].index] = log[i].was
	}
	return log[:keep]
}
