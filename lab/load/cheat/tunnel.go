package cheat

// These cheaters are ordinary people. Each runs the honest prover on an ordinary link, through an exit inside the region.

import (
	"context"

	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// The kinds of cheater that need Cheater.Own. A VPN's exit is in a data centre, and a residential proxy's in a home.
const (
	VPN         = "vpn"
	Residential = "residential"
)

// IsTunnel reports whether a kind is one of those.
func IsTunnel(kind string) bool { return kind == VPN || kind == Residential }

// tunnel gives a residential exit the same kind of link as the cheater has.
func (g *game) tunnel(ctx context.Context) error {
	exit := link.Path{Map: g.Own.Map, Position: g.Disguise, Seed: g.rng.Uint64(), Slow: g.Slow}
	if g.Kind == VPN {
		exit.Map = world.Map{Stretch: g.Own.Map.Stretch}
	}
	g.Call.Tunnel(exit)
	return g.measure(ctx, g.Call.Send)
}
