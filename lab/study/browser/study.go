// Package browser measures what a real browser costs a bettor, against the Go prover on the same links.
package browser

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/cluster"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
	"regioncheck/prover"
)

// study checks each bettor once with each prover.
type study struct {
	client *client.Client
	fleet  *link.Fleet
	// relayCPU is a core that nothing else uses.
	relayCPU int
	// ahead is the time from a preparation, or from an earlier check, to the ask.
	ahead   time.Duration
	provers []*tally
	cluster *cluster.Cluster
}

// What a browser does about its connections, as --browsers names it.
const (
	prepares = "+prepared"
	kept     = "+kept"
	resumes  = "+resumed"
)

// tally is one prover, and how its checks went.
type tally struct {
	name, key string
	measure   func(context.Context, *api.Challenge) (reports []api.Bytes, ms float64, err error)
	// prepare is nil in a prover that does not.
	prepare func(context.Context, *api.Preparation) (ids []string, err error)
	// habit is how a browser connects. One that returns calls between its two checks, and gets the ids for its ask.
	habit   string
	between func(context.Context) (ids []string, err error)

	handshakes handshakes
	confirmed  int
	// prepared counts connections that were opened ahead, and unused those of them that the challenge did not call at first.
	prepared, unused int
	// deciding and others are the kilometres that it added to discs, beyond the link's delay. The first are those that the
	// proof needs. The others get few probes.
	deciding, others []float64
	ms               []float64
}

func overUDP() *tally {
	public, private, _ := ed25519.GenerateKey(nil)
	return &tally{name: "Go over UDP", key: sig.PublicKey(public).String(), measure: func(ctx context.Context, c *api.Challenge) ([]api.Bytes, float64, error) {
		began := time.Now()
		reports, err := prover.Measure(ctx, c, private)
		return reports, link.Millis(time.Since(began)), err
	}}
}

func inBrowser(name string, b *browser, fresh bool, habit string) *tally {
	t := &tally{name: name, key: b.key, habit: habit, measure: func(ctx context.Context, c *api.Challenge) ([]api.Bytes, float64, error) {
		n, err := b.do(ctx, order{Challenge: c, Fresh: fresh && habit == ""})
		return n.Reports, n.Ms, err
	}}
	switch habit {
	case prepares:
		t.prepare = func(ctx context.Context, p *api.Preparation) ([]string, error) {
			n, err := b.do(ctx, order{Preparation: p, Fresh: fresh})
			return n.Prepared, err
		}
	case kept, resumes:
		t.between = func(ctx context.Context) ([]string, error) {
			n, err := b.do(ctx, order{Fresh: habit == resumes})
			return n.Prepared, err
		}
	}
	return t
}

// run draws honest bettors as a stream does.
func (s *study) run(ctx context.Context, stream *scenario.Stream, path link.Path, bettors int, rng *rand.Rand) error {
	regions := slices.Sorted(maps.Keys(stream.Regions))
	var weights world.Weights
	for _, id := range regions {
		weights.Add(stream.Regions[id])
	}
	for n := range bettors {
		ask := api.Ask{Region: regions[weights.Draw(rng)], Subject: fmt.Sprint("bettor-", n)}
		towns, err := world.TownsOf(ask.Region)
		if err != nil {
			return err
		}
		path.Position, path.Seed = towns.Draw(rng), rng.Uint64()
		if hint := geo.Destination(path.Position, 360*rng.Float64(), world.HintErrorKm*rng.Float64()); rng.Float64() < stream.Hint {
			ask.Hint = (*api.Point)(&hint)
		}
		for _, t := range s.provers {
			if err := s.check(ctx, t, ask, path); err != nil {
				return fmt.Errorf("%s: %w", t.name, err)
			}
		}
	}
	return nil
}

func (s *study) check(ctx context.Context, t *tally, ask api.Ask, path link.Path) error {
	relay, err := link.StartRelay(s.fleet, path)
	if err != nil {
		return err
	}
	defer relay.Close()
	if err := relay.Spin(s.relayCPU); err != nil {
		return err
	}
	if ask.SubjectKey = t.key; t.prepare != nil {
		if ask.Prepared, err = s.prepare(ctx, t, ask, relay); err != nil {
			return err
		}
	}
	if t.between != nil {
		if _, _, err := s.looks(ctx, &tally{measure: t.measure}, ask, path, relay); err != nil {
			return err
		}
		if ask.Prepared, err = t.between(ctx); err != nil {
			return err
		}
		time.Sleep(s.ahead)
	}
	verdict, ms, err := s.looks(ctx, t, ask, path, relay)
	if err != nil {
		return err
	}
	if t.ms = append(t.ms, ms); verdict.Outcome == api.Confirmed {
		t.confirmed++
	}
	return nil
}

// looks takes a second look if the first verdict invites one.
func (s *study) looks(ctx context.Context, t *tally, ask api.Ask, path link.Path, relay *link.Relay) (*api.Verdict, float64, error) {
	verdict, first, err := s.look(ctx, t, ask, path, relay)
	if err != nil || verdict.RetryHint == nil {
		return verdict, first, err
	}
	ask.Hint, ask.Prepared = verdict.RetryHint, nil
	verdict, second, err := s.look(ctx, t, ask, path, relay)
	return verdict, first + second, err
}

// prepare has the prover connect ahead, and returns to which verifiers.
func (s *study) prepare(ctx context.Context, t *tally, ask api.Ask, relay *link.Relay) ([]string, error) {
	preparation, err := s.client.Prepare(ctx, api.PreparationRequest{Region: ask.Region, Hint: ask.Hint})
	if err != nil {
		return nil, err
	}
	for i := range preparation.Verifiers {
		v := &preparation.Verifiers[i]
		if v.WebSocket, err = relay.WebSocket(v.ID, v.WebSocket); err != nil {
			return nil, err
		}
	}
	ids, err := t.prepare(ctx, preparation)
	time.Sleep(s.ahead)
	return ids, err
}

// look gets one verdict, and says how long the measuring took.
func (s *study) look(ctx context.Context, t *tally, ask api.Ask, path link.Path, relay *link.Relay) (_ *api.Verdict, ms float64, _ error) {
	challenge, err := s.client.Challenge(ctx, ask)
	if err != nil {
		return nil, 0, err
	}
	for i := range challenge.Verifiers {
		if err := redirect(relay, &challenge.Verifiers[i]); err != nil {
			return nil, 0, err
		}
	}
	t.prepared += len(ask.Prepared)
	t.unused += link.Unused(ask.Prepared, challenge)
	var counting []api.Target
	if t.between != nil { // Reading metrics disturbs verifiers, so the others are spared it.
		counting = challenge.Verifiers
	}
	before, err := handshakesAt(ctx, s.cluster, counting)
	if err != nil {
		return nil, 0, err
	}
	reports, ms, err := t.measure(ctx, challenge)
	if err != nil {
		return nil, 0, err
	}
	after, err := handshakesAt(ctx, s.cluster, counting)
	if err != nil {
		return nil, 0, err
	}
	for i := range after {
		t.handshakes[i] += after[i] - before[i]
	}
	verdict, err := s.client.Submit(ctx, api.Submission{Token: challenge.Token, Reports: reports, WithEvidence: true})
	if err != nil {
		return nil, 0, err
	}
	return verdict, ms, s.noteDiscs(t, path, challenge, verdict.Evidence.Measurements)
}

func redirect(relay *link.Relay, target *api.Target) error {
	udp, err := relay.UDP(target.ID, netip.MustParseAddrPort(target.UDP))
	if err != nil {
		return err
	}
	target.UDP = udp.String()
	target.WebSocket, err = relay.WebSocket(target.ID, target.WebSocket)
	return err
}

func (s *study) noteDiscs(t *tally, path link.Path, challenge *api.Challenge, measurements []api.Measurement) error {
	for _, m := range measurements {
		added := time.Duration(m.RTTMicros)*time.Microsecond - path.RoundTrip(s.fleet.Find(m.Verifier))
		switch km := float64(added) / float64(path.Flight(1)); {
		case m.RTTMicros == 0:
		case added < 0:
			return fmt.Errorf("%w: %s measured %v less than the link's delay", ErrWrong, m.Verifier, -added)
		case slices.ContainsFunc(challenge.Verifiers, func(v api.Target) bool { return v.ID == m.Verifier && v.NeededMicros > 0 }):
			t.deciding = append(t.deciding, km)
		default:
			t.others = append(t.others, km)
		}
	}
	return nil
}
