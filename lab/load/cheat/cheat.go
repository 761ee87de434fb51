// Package cheat plays provers that are outside the region that they claim. All but the tunnels have the best link that there
// can be. Each takes no time to sign, and knows where every verifier is. None sees a packet before the link delivers it.
package cheat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
	"regioncheck/prover"
)

// Replay is the kind of cheater that needs Cheater.Stolen.
const Replay = "replay"

// MovedData is the kind of cheater whose key is at its disguise, and whose data alone is outside.
const MovedData = "moved_data"

// Cheater is a prover outside the region that it claims.
type Cheater struct {
	Kind, Region string
	// Position is the truth, and Disguise the point inside that it gives as its hint.
	Position, Disguise geo.Point
	Slow               float64
	// Stolen has the reports of another challenge, honestly measured at the disguise.
	Stolen [][]byte
	// Own is the link of a cheater that uses a tunnel.
	Own link.Path
}

// Attempt is what a cheater has to show for one challenge.
type Attempt struct {
	// Submissions has the cheater's best try first, and then any others for when it submits again.
	Submissions []api.Submission
	Call        *link.Call
	// Copies has the position of each copy of the key, if there are several, the nearest to the region first.
	Copies []geo.Point
}

// game is one attempt in the making.
type game struct {
	*Cheater
	Attempt
	fleet     *link.Fleet
	path      link.Path
	challenge *api.Challenge
	key       prover.Signer
	rng       *rand.Rand
	earned    [][]byte // the reports that the verifiers really gave
}

var kinds = map[string]func(*game, context.Context) error{
	"outside":   (*game).outside,
	"delay":     (*game).delay,
	"relay":     (*game).relay,
	"guess":     (*game).guess,
	Replay:      (*game).replay,
	"withhold":  (*game).withhold,
	"forge":     (*game).forge,
	Copies:      (*game).copies,
	MovedData:   (*game).movedData,
	VPN:         (*game).tunnel,
	Residential: (*game).tunnel,
}

// New returns a cheater of one of scenario.CheaterKinds, with the disguise that suits it best.
func New(kind, regionID string, position geo.Point, fleet *link.Fleet, slow float64) (*Cheater, error) {
	c := &Cheater{Kind: kind, Region: regionID, Position: position, Slow: slow}
	switch r, err := world.Region(regionID); {
	case err != nil:
		return nil, err
	case kinds[kind] == nil:
		return nil, fmt.Errorf("no cheater is called %q", kind)
	case kind == "relay", IsTunnel(kind):
		c.Disguise = proxySite(r, position, fleet)
	default:
		c.Disguise = Disguise(r, position)
	}
	return c, nil
}

// AltersReports says whether it submits anything but the reports that it earned.
func (c *Cheater) AltersReports() bool {
	return c.Kind == Replay || c.Kind == "withhold" || c.Kind == "forge"
}

// Path returns the cheater's links.
func (c *Cheater) Path() link.Path {
	path := link.Path{Map: world.BestMap(), Position: c.Position, Slow: c.Slow}
	if c.Kind == MovedData {
		path.Position = c.Disguise
	} else if IsTunnel(c.Kind) {
		path.Map, path.Seed = c.Own.Map, c.Own.Seed
	}
	return path
}

// Attack plays a challenge up to the point of submitting. The random numbers choose among the ways to play one kind.
func (c *Cheater) Attack(ctx context.Context, network *link.Network, challenge *api.Challenge, key prover.Signer, rng *rand.Rand) (Attempt, error) {
	g := &game{
		Cheater: c, fleet: network.Fleet(), challenge: challenge, key: key, rng: rng,
		path: c.Path(),
	}
	var err error
	if g.Call, err = network.Dial(g.path, challenge); err == nil {
		err = kinds[c.Kind](g, ctx)
	}
	return g.Attempt, err
}

// measure runs the honest protocol with the cheater's own way of sending, and submits all that it earns. The
// verifiers at the ignored indexes hear nothing.
func (g *game) measure(ctx context.Context, send func(verifier int, packet []byte), ignored ...int) error {
	return g.prove(ctx, 0, func(_ time.Duration, verifier int, packet []byte) { send(verifier, packet) }, ignored...)
}

// movedData fetches each answer's blocks along straight fibre, from a disk that takes no time.
func (g *game) movedData(ctx context.Context) error {
	return g.prove(ctx, g.path.Flight(geo.DistanceKm(g.Disguise, g.Position)), g.Call.SendAfter)
}

func (g *game) prove(ctx context.Context, fetch time.Duration, send func(time.Duration, int, []byte), ignored ...int) (err error) {
	if g.earned, err = g.Call.Prove(ctx, g.challenge, g.key, func(int) time.Duration { return fetch }, send, ignored...); err == nil {
		g.prefer(g.earned)
	}
	return err
}

// prefer puts a submission ahead of those that there are.
func (g *game) prefer(reports [][]byte) {
	g.Submissions = append([]api.Submission{{Token: g.challenge.Token, Reports: reports}}, g.Submissions...)
}

// disguiseKm is how far a verifier is from the disguise.
func (g *game) disguiseKm(verifier string) float64 {
	return geo.DistanceKm(g.fleet.Find(verifier).Position, g.Disguise)
}

// surplusKm is how much nearer to a verifier the cheater is than its disguise. Delay can hide that, but not its opposite.
func (g *game) surplusKm(verifier string) float64 {
	return g.disguiseKm(verifier) - geo.DistanceKm(g.fleet.Find(verifier).Position, g.Position)
}
