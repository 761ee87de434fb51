package pick

import (
	"math/rand/v2"
	"slices"

	"regioncheck/internal/geo/approx"
)

const (
	// A crowd is crowdSize provers that the fleet could confirm, or all among the first mostImagined.
	crowdSize    = 400
	mostImagined = 1200
	// Verifiers farther than this from every imagined prover serve only to surround the centre.
	helpsKm = 400
	// Access delay and noise add from leastDelayKm to mostDelayKm to all of a prover's discs.
	leastDelayKm = 7
	mostDelayKm  = 32
	// A verifier within aimsKm of a prover that the set fails helps to aim its second look. Right beside it, that is worth
	// aimWorth of a confirmation.
	aimsKm, aimWorth = 80, 0.2
	// noSlack stands for a disc that a set does not have.
	noSlack = -500
)

// crowd is a sample of the provers that a region is likely to have. It is not changed once made.
//
// A prover's slack is how much its discs could grow before its proof fails. The picker does not
// know the prover's delay, so the more slack, the likelier a confirmation.
type crowd struct {
	needs
	centre    approx.Vec
	nearKm    float32   // a verifier that is farther from the centre helps no proof
	verifiers []*member // those that may help a proof first
	// depths is how far inside the region each of those is. The provers' lists have an entry for each of them too.
	depths  []float32
	provers []imagined
}

// imagined is one prover of a crowd, with routes drawn at random and no other delay.
type imagined struct {
	radii   []float32   // of each verifier's disc
	threats [][]float32 // how far each is from each verifier
}

// imagineCrowd takes no verifiers from the lost metros. People still live there.
func (p *Picker) imagineCrowd(lost []int, n needs) *crowd {
	c := &crowd{needs: n, centre: p.centre, nearKm: p.nearKm()}
	var helpers []int
	for _, v := range p.members {
		if slices.Contains(lost, v.metro) {
			continue
		}
		if p.metros[v.metro].at.Km(p.centre) < float32(p.region.ReachKm())+helpsKm {
			helpers, c.depths = append(helpers, len(helpers)), append(c.depths, v.depthKm)
		}
		c.verifiers = append(c.verifiers, v)
	}
	homes := p.newHomes()
	random := rand.New(rand.NewPCG(1, 2)) // a fixed seed gives every coordinator the same plan
	known := map[approx.Vec][]float32{}   // provers share their threats
	var weak []weakness
	for i := 0; i < mostImagined && len(c.provers) < crowdSize; i++ {
		at, found := homes.next()
		if !found {
			continue
		}
		prover := imagined{c.radii(p, at, random), c.distances(p.border.AppendNearest(nil, at, sectors), known)}
		if weak = c.weaknesses(&prover, helpers, weak); len(weak) == 0 || weak[0].slack > leastDelayKm {
			c.provers = append(c.provers, prover)
		}
	}
	return c
}

// radii draws a route from the prover to each metro.
func (c *crowd) radii(p *Picker, prover approx.Vec, random *rand.Rand) []float32 {
	reach := make([]float32, len(p.metros))
	for m := range reach {
		reach[m] = p.reach * (1 + routeSpread*(2*random.Float32()-1))
	}
	radii := make([]float32, len(c.depths))
	for i, v := range c.verifiers[:len(radii)] {
		radii[i] = reach[v.metro]*v.at.Km(prover) + v.errorKm
	}
	return radii
}

func (c *crowd) distances(threats []approx.Vec, known map[approx.Vec][]float32) [][]float32 {
	lists := make([][]float32, len(threats))
	for i, t := range threats {
		if lists[i] = known[t]; lists[i] == nil {
			lists[i] = make([]float32, len(c.depths))
			for j, v := range c.verifiers[:len(c.depths)] {
				lists[i][j] = v.at.Km(t)
			}
			known[t] = lists[i]
		}
	}
	return lists
}

// likelihood is that of a confirmation, from 0 to 1. Below 0 it goes on falling slowly, so
// that a search can climb towards a proof that takes several more verifiers.
func likelihood(slackKm float32) float32 {
	share := (slackKm - leastDelayKm) * (1.0 / (mostDelayKm - leastDelayKm))
	return max(share, 0.03*share)
}

// weakness is something that a set proves of a prover with less than mostDelayKm of slack.
type weakness struct {
	limits []float32 // each verifier's disc must be smaller than this
	slack  float32
	most   float32 // the slack that one more verifier can raise it to
}

// weaknesses lists those that a set of helping verifiers leaves, weakest first. It reuses buf.
func (c *crowd) weaknesses(p *imagined, set []int, buf []weakness) []weakness {
	buf = buf[:0]
	try := func(limits []float32, discs int) {
		best, second := float32(noSlack), float32(noSlack)
		if discs == 1 {
			best = mostDelayKm
		}
		for _, v := range set {
			if slack := limits[v] - p.radii[v]; slack > second {
				if best, second = max(best, slack), min(best, slack); second >= mostDelayKm {
					return
				}
			}
		}
		buf = append(buf, weakness{limits, second, min(best, mostDelayKm)})
		if last := len(buf) - 1; second < buf[0].slack {
			buf[0], buf[last] = buf[last], buf[0]
		}
	}
	for _, limits := range p.threats {
		try(limits, c.discs)
	}
	if c.anchors > 0 {
		try(c.depths, c.anchors)
	}
	return buf
}

// gains returns how many more in a hundred of the crowd a set would confirm with each verifier.
func (c *crowd) gains(set []*member) []float32 {
	var helpers []int
	for _, v := range set {
		if i := slices.Index(c.verifiers, v); i < len(c.depths) {
			helpers = append(helpers, i)
		}
	}
	each := 100 / float32(max(1, len(c.provers)))
	gains := make([]float32, len(c.verifiers))
	var weak []weakness
	for i := range c.provers {
		p := &c.provers[i]
		if weak = c.weaknesses(p, helpers, weak); len(weak) == 0 {
			continue
		}
		weakest, now := weak[0], likelihood(weak[0].slack)
		nearest := float32(aimsKm)
		for _, v := range helpers {
			nearest = min(nearest, p.radii[v])
		}
		for v, radius := range p.radii {
			if radius < nearest {
				gains[v] += each * aimWorth * (1 - max(now, 0)) * (nearest - radius) / aimsKm
			}
			slack := weakest.limits[v] - radius
			if slack <= weakest.slack {
				continue
			}
			slack = min(slack, weakest.most)
			for _, other := range weak[1:] {
				slack = min(slack, other.most, max(other.slack, other.limits[v]-radius))
			}
			gains[v] += each * (likelihood(slack) - now)
		}
	}
	return gains
}
