package run

import (
	"context"
	"net"
	"slices"
	"strconv"

	"regioncheck/lab/cluster"
	"regioncheck/lab/load"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/scenario"
)

func (p *Plan) hasStations() bool { return len(p.Hosts) > 1 && !p.RealLinks }

func (h *host) ownVerifiers() cluster.Layout {
	return slices.DeleteFunc(h.Layout.Of(scenario.Verifier), func(n cluster.Node) bool { return n.Host != h.Name })
}

// openStation starts to play the provers' end for this host's verifiers, on a port of the first of them.
func (h *host) openStation() error {
	own := h.ownVerifiers()
	if !h.hasStations() || len(own) == 0 {
		return nil
	}
	listener, err := h.identity.Listen(cluster.ListenAddress(h.Name, own[0].StationPort()), bulletin.Role)
	if err != nil {
		return err
	}
	if h.station, err = load.ServeStation(listener, h.fleet, own.Names(), h.cluster.LinkCPUs()); err != nil {
		_ = listener.Close()
	}
	return err
}

func (h *host) stations() load.Stations {
	of, byHost := map[string]string{}, map[string]string{}
	for _, n := range h.Layout.Of(scenario.Verifier) {
		if byHost[n.Host] == "" {
			byHost[n.Host] = net.JoinHostPort(n.Host, strconv.Itoa(n.StationPort()))
		}
		of[n.Name] = byHost[n.Host]
	}
	return load.Stations{Of: of, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		return h.identity.Dial(ctx, address, bulletin.Role)
	}}
}
