package cluster

import (
	"slices"
	"sync"
	"time"

	"regioncheck/lab/run/scenario"
)

// lags knows whose links are slow now. Faults that overlap on a node add up.
type lags struct {
	mu sync.RWMutex
	of map[string][]scenario.Lag
}

// draw returns how much longer the next thing that a node sends will take.
func (l *lags) draw(node string) (extra time.Duration) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, lag := range l.of[node] {
		extra += lag.Draw()
	}
	return extra
}

// SlowLink delays what a node sends to coordinators and replicas, until heal is called. It reports whether the node
// runs here. Like a cut, it must be told to every host, and needs Layout.Allow.
func (c *Cluster) SlowLink(node string, lag scenario.Lag) (here bool, heal func()) {
	l := &c.lags
	l.mu.Lock()
	defer l.mu.Unlock()
	l.of[node] = append(l.of[node], lag)
	return c.member(node) != nil, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		i := slices.Index(l.of[node], lag)
		l.of[node] = slices.Delete(l.of[node], i, i+1)
	}
}

// oneWay returns a function that gives the delay of what one node sends to another now, or nil if there never is any.
func (c *Cluster) oneWay(from, to Node) func() time.Duration {
	distance := c.config.Zones.OneWay(from.Zone, to.Zone)
	switch {
	case from.Lagging && (to.Role == scenario.Coordinator || to.Role == scenario.Replica):
		return func() time.Duration { return distance + c.lags.draw(from.Name) }
	case distance > 0:
		return func() time.Duration { return distance }
	}
	return nil
}
