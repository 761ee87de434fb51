package pick

import "regioncheck/api"

// rehearsal tries sets of witnesses on a crowd, under one policy.
//
// A prover's slack is how much its discs could grow before its proof fails. The picker does not
// know the prover's delay, so the more slack, the likelier a confirmation.
type rehearsal struct {
	*crowd
	policy api.Policy
}

// noSlack stands for a disc that a set does not have.
const noSlack = -500

// chance is the likelihood of a confirmation, from 0 to 1. Below 0 it goes on falling slowly, so
// that a search can climb towards a proof that takes several more witnesses.
func chance(slackKm float32) float32 {
	share := (slackKm - leastDelayKm) * (1 / (mostDelayKm - leastDelayKm))
	return max(share, 0.03*share)
}

// weakness is something that a set proves of a prover with less than mostDelayKm of slack.
type weakness struct {
	limits []float32 // each witness's disc must be smaller than this
	slack  float32
	most   float32 // the slack that one more witness can raise it to
}

// weaknesses lists those that a set of near witnesses leaves, weakest first. It reuses buf.
func (r *rehearsal) weaknesses(p *imagined, set []int, buf []weakness) []weakness {
	buf = buf[:0]
	try := func(limits []float32, twice bool) {
		best, second := float32(noSlack), float32(noSlack)
		for _, w := range set {
			slack := limits[w] - p.radii[w]
			if slack > best {
				best, slack = slack, best
			}
			if slack > second {
				second = slack
			}
		}
		w := weakness{limits, best, mostDelayKm}
		if twice {
			w.slack, w.most = second, min(best, mostDelayKm)
		}
		if w.slack < mostDelayKm {
			buf = append(buf, w)
			if last := len(buf) - 1; w.slack < buf[0].slack {
				buf[0], buf[last] = w, buf[0]
			}
		}
	}
	for _, limits := range p.threats {
		try(limits, r.policy.SurvivesLiar())
	}
	if r.policy.Anchors() > 0 {
		try(r.depths, false)
	}
	return buf
}

// gains returns how many more in a hundred of the crowd a set would confirm with each witness.
func (r *rehearsal) gains(set []int) []float64 {
	var near []int
	for _, w := range set {
		if w < len(r.depths) {
			near = append(near, w)
		}
	}
	each := 100 / float64(max(1, len(r.provers)))
	gains := make([]float64, len(r.witnesses))
	var weak []weakness
	for i := range r.provers {
		p := &r.provers[i]
		if weak = r.weaknesses(p, near, weak); len(weak) == 0 {
			continue
		}
		weakest, now := weak[0], chance(weak[0].slack)
		for w, radius := range p.radii {
			slack := weakest.limits[w] - radius
			if slack <= weakest.slack {
				continue
			}
			slack = min(slack, weakest.most)
			for _, other := range weak[1:] {
				slack = min(slack, other.most, max(other.slack, other.limits[w]-radius))
			}
			gains[w] += each * float64(chance(slack)-now)
		}
	}
	return gains
}
