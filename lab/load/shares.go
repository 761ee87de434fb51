package load

// Real bettors do not share a machine. So a host that falls behind hands its later checks to the others.

import (
	"slices"
	"sync"
	"time"
)

// Period is how long the hosts' shares of a load stay the same.
const Period = 250 * time.Millisecond

const (
	// A host is behind if its checks start this much later than twice as late as the best host's.
	behindBy = 5 * time.Millisecond
	// In each period its weight then shrinks, and otherwise grows back. It keeps enough checks to show that it has recovered.
	shrink, regrow, leastWeight = 0.7, 1.05, 1.0 / 32
)

// A Share is the subjects whose places are at least From and under To. All of them are from 0 to 1.
type Share struct{ From, To float64 }

// A Dealer divides each period's checks between hosts, by how well they have kept up. The zero value starts evenly.
type Dealer struct{ weights []float64 }

// Deal returns each host's share, given how late each has lately been. Together they hold every subject once.
func (d *Dealer) Deal(late []time.Duration) []Share {
	if d.weights == nil {
		d.weights = slices.Repeat([]float64{1}, len(late))
	}
	total, allowed := 0.0, 2*slices.Min(late)+behindBy
	for i, w := range d.weights {
		if d.weights[i] = min(w*regrow, 1); late[i] > allowed {
			d.weights[i] = max(w*shrink, leastWeight)
		}
		total += d.weights[i]
	}
	shares, from := make([]Share, len(late)), 0.0
	for i, w := range d.weights {
		shares[i] = Share{from, from + w/total}
		from = shares[i].To
	}
	shares[len(shares)-1].To = 1
	return shares
}

// lateness sums up how late checks have started.
type lateness struct {
	mu     sync.Mutex
	sum    time.Duration
	checks time.Duration
}

func (l *lateness) note(late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sum += late
	l.checks++
}

// TakeLateness returns how late checks have started on average, since it was last called.
func (g *Generator) TakeLateness() time.Duration {
	l := &g.late
	l.mu.Lock()
	defer l.mu.Unlock()
	mean := l.sum / max(l.checks, 1)
	l.sum, l.checks = 0, 0
	return mean
}
