package cluster

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// Distances has the lengths of the links between nodes, and to tenants' backends.
type Distances struct {
	Zones scenario.Zones
	// Real says that the hosts' own links have the delays between zones, and that Zones is therefore empty.
	Real bool
	// RoundTrips is by a zone's name, and then by a verifier's or a BackendName. What it lacks is left to Zones.
	RoundTrips map[string]map[string]time.Duration
}

// BackendName is what Distances calls the nth backend, counting from 0. No node can have that name.
func BackendName(backend int) string { return fmt.Sprint("backend ", backend) }

// oneWay is the delay between two nodes in either direction. Two of them are never less than the round trip.
func (d Distances) oneWay(a, b Node) time.Duration {
	if b.Zone == "" {
		a, b = b, a
	}
	if trip, onMap := d.RoundTrips[b.Zone][a.Name]; onMap {
		return (trip + 1) / 2
	}
	return d.Zones.OneWay(a.Zone, b.Zone)
}

// A network is what one proxy's process knows of the links: their lengths, and their faults now. It has no I/O and no lock.
type network struct {
	distances Distances
	cuts      cuts
	// lags is by the sender's name. Faults that overlap on a node add up.
	lags map[string][]scenario.Lag
	thin thinLink
}

func newNetwork(distances Distances, ledgerMbit float64) *network {
	return &network{distances: distances, cuts: cuts{}, lags: map[string][]scenario.Lag{}, thin: thinLink{mbit: ledgerMbit}}
}

// A linkFault begins a cut or a slow link with a Step of 1, and heals it with -1.
type linkFault struct {
	Action scenario.Action
	Node   string
	Lag    scenario.Lag
	Step   int
}

func (n *network) apply(f linkFault) {
	switch {
	case f.Action != scenario.SlowLink:
		n.cuts.add(f.Action, f.Node, f.Step)
	case f.Step > 0:
		n.lags[f.Node] = append(n.lags[f.Node], f.Lag)
	default:
		i := slices.Index(n.lags[f.Node], f.Lag)
		n.lags[f.Node] = slices.Delete(n.lags[f.Node], i, i+1)
	}
}

// A route is the link.Route from a caller to a node.
type route struct {
	*network
	caller, server Node
	oneWay         time.Duration
}

func (n *network) route(caller, server Node) *route {
	return &route{n, caller, server, n.distances.oneWay(caller, server)}
}

func (r *route) Open() bool { return r.cuts.open(r.caller, r.server) }

func (r *route) RoundTrip() time.Duration { return 2 * r.oneWay }

func (r *route) Send(d link.Direction, sent link.Time, bytes int) (due, next link.Time) {
	from, to := &r.caller, &r.server
	if d == link.ToCaller {
		from, to = to, from
	}
	due, next = sent, sent
	if to.Role == scenario.Replica && r.thin.mbit > 0 {
		due, next = r.thin.send(sent, bytes)
	}
	if to.Role == scenario.Coordinator || to.Role == scenario.Replica {
		for _, lag := range r.lags[from.Name] {
			due += lag.Draw()
		}
	}
	return due + r.oneWay, next
}
