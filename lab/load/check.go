package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// check is one prover's way from the ask to the verdict.
type check struct {
	Prover
	generator *Generator
	tenant    *tenant
	origin    link.Time // the history's times count from here
	rng       *rand.Rand

	backend      *[2]float64 // where the tenant's backend is, or nil if it is next to the prover
	due          link.Time
	returning    bool // it is a browser that its verifiers have lately checked
	prepares     bool // it is started before it is due, and connects ahead
	hold         time.Duration
	resubmit     bool
	trial        *scenario.Trial
	withEvidence bool

	submissions []api.Submission
	expires     link.Time

	mu      sync.Mutex // guards the rest while submissions race
	line    history.Check
	verdict *api.Verdict
}

func (g *Generator) newCheck(p Prover, backend *[2]float64, origin, due link.Time, seed uint64) *check {
	return &check{
		Prover: p, generator: g, tenant: g.tenantAt(p.Tenant, backend), backend: backend,
		origin: origin, due: due, rng: rand.New(rand.NewPCG(seed, 0)),
		line: history.Check{
			Tenant: p.Tenant, Region: p.Region, Kind: p.Kind, Lat: p.Position.Lat, Lon: p.Position.Lon, Hint: p.Hint, Data: p.Data,
			StartMs: link.Millis(due - origin), Browser: p.Transport == scenario.Browser,
		},
	}
}

// play returns an error only if the lab itself fails. What the cluster does goes into the history line.
func (c *check) play(ctx context.Context) error {
	j, ask, err := c.begin(ctx)
	if err != nil {
		return err
	}
	return c.finish(ctx, j, ask)
}

// begin is the part of play that may come before the check is due.
func (c *check) begin(ctx context.Context) (j job, ask api.Ask, err error) {
	if c.tenant == nil {
		return j, ask, fmt.Errorf("tenant %q has no API key", c.Tenant)
	}
	j, hint, err := c.prepare(ctx)
	if err != nil {
		return j, ask, err
	}
	if ask = c.askFor(c.Subject, j.Key, c.offer(hint)); c.trial != nil {
		c.addTrial(&ask, hint)
	}
	if c.prepares {
		j.Slip = c.rng.Uint64()
		ask.Prepared = c.connectAhead(ctx, j, ask)
	}
	return j, ask, nil
}

// finish is the rest, from the ask.
func (c *check) finish(ctx context.Context, j job, ask api.Ask) error {
	sent := link.Now()
	c.line.LateMs = link.Millis(sent - c.due)
	c.generator.late.note(sent - c.due)
	challenge, err := c.tenant.backend.Challenge(ctx, ask)
	if c.line.Prepared, c.line.Unused = len(ask.Prepared), link.Unused(ask.Prepared, challenge); err != nil {
		c.note(sent, nil, err)
		return ctx.Err()
	}
	if err := c.look(ctx, j, challenge); err != nil {
		return err
	}
	if ask.Hint != nil || ask.Device != nil {
		c.race(ctx)
		return ctx.Err()
	}
	return c.lookAgain(ctx, j, ask)
}

// lookAgain asks for a second look while it submits the first, as client.Check does. If there is none, the first verdict stands.
func (c *check) lookAgain(ctx context.Context, j job, ask api.Ask) error {
	second := c.generator.newCheck(c.Prover, c.backend, c.origin, c.due, c.rng.Uint64())
	second.hold, second.resubmit, second.withEvidence, second.line = c.hold, c.resubmit, c.withEvidence, c.line
	second.line.Copies, second.line.Liars = nil, nil
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { c.race(ctx) })

	ask.Prepared, ask.After = nil, &api.FirstLook{Token: c.submissions[0].Token, Reports: c.submissions[0].Reports}
	challenge, refusal := c.tenant.backend.Challenge(ctx, ask)
	if refusal != nil {
		return ctx.Err()
	}
	if err := second.look(ctx, j, challenge); err != nil {
		return err
	}
	second.race(ctx)
	saving.Wait()
	first := c.line
	c.line, c.submissions, c.expires, c.verdict = second.line, second.submissions, second.expires, second.verdict
	c.line.FirstLook, c.line.HoldMs = &first, c.line.HoldMs+first.HoldMs
	return ctx.Err()
}

// connectAhead has a browser connect to the verifiers that its ask is likely to get, and returns their ids.
func (c *check) connectAhead(ctx context.Context, j job, ask api.Ask) (ids []string) {
	likely, err := c.tenant.backend.Prepare(ctx, api.PreparationRequest{Region: ask.Region, Hint: ask.Hint, Policy: ask.Policy})
	if err != nil {
		return nil // The check works without.
	}
	verifiers := slices.DeleteFunc(likely.Verifiers, func(v api.Likely) bool { return v.Spare })
	if g := c.generator; g.usesStations(j) {
		g.stations.prepare(j, verifiers)
	} else {
		g.lines.prepare(j, verifiers)
	}
	for _, v := range verifiers {
		ids = append(ids, v.ID)
	}
	return ids
}

// offer returns the hint if the check sends one.
func (c *check) offer(hint geo.Point) *api.Point {
	if !c.Hint {
		return nil
	}
	return (*api.Point)(&hint)
}

// look measures for a challenge, and takes the reports to the backend.
func (c *check) look(ctx context.Context, j job, challenge *api.Challenge) (err error) {
	issued := link.Now()
	c.line.Challenge, c.line.IssuedMs, c.expires = challenge.ID, link.Millis(issued-c.origin), issued+api.ChallengeLife
	// Half of the trip comes first, or the reports would be older than real ones when they are submitted.
	trip, outward := c.tripToBackend(j), time.Duration(0)
	if first := trip/2 - c.generator.wayOut(); first > 0 {
		time.Sleep(first)
		outward = link.Now() - issued
	}
	m, err := c.generator.exchanges(ctx, challenge, j)
	if err != nil {
		return err
	}
	c.submissions, c.line.Links, c.line.FlightMs = m.Submissions, m.Links, m.FlightMs+link.Millis(trip)
	for _, at := range m.Copies {
		c.line.Copies = append(c.line.Copies, [2]float64{at.Lat, at.Lon})
		c.line.Lat, c.line.Lon = m.Copies[0].Lat, m.Copies[0].Lon
	}
	c.takeLies(j.Cheater, challenge)
	c.line.QueuedMs = m.QueuedMs
	c.line.VerifierMs = m.VerifierMs
	c.line.ProverMs = m.ProverMs
	c.line.HoldMs = link.Millis(c.hold)
	// The real trip to a line or a station and back was a part of the one to the backend.
	if rest := trip - outward - m.Crossed; c.hold > 0 {
		_ = sleep.For(ctx, c.hold+max(0, rest))
	} else {
		time.Sleep(rest)
	}
	return ctx.Err()
}

// tripToBackend is the time that the challenge takes to reach the prover, and the reports to come back.
func (c *check) tripToBackend(j job) time.Duration {
	if c.backend == nil {
		return 0
	}
	path := j.path()
	return path.RoundTripTo(scenario.Point(*c.backend))
}

// key returns a subject's one key.
func (c *check) key(subject string) keys.Pair {
	if c.P256 {
		return keys.P256(c.Tenant + "/" + subject)
	}
	return keys.Ed25519(c.Tenant + "/" + subject)
}

// prepare does all that comes before the ask.
func (c *check) prepare(ctx context.Context) (j job, hint geo.Point, err error) {
	g := c.generator
	r, err := world.Region(c.Region)
	if err != nil {
		return j, hint, err
	}
	j = job{Key: c.key(c.Subject), Seed: c.rng.Uint64(), OriginNs: link.Wall(c.origin).UnixNano(), Reads: c.reads(), Browser: c.Transport == scenario.Browser}
	j.Returning = c.returning
	switch c.Kind {
	case history.Honest:
		j.Path = new(g.path(c.Position))
		j.Path.Browser = j.Browser
		return j, near(c.Position, world.HintErrorKm, c.rng), nil
	case history.Misplaced:
		j.Path = new(g.path(c.Position))
		return j, cheat.Disguise(r, c.Position), nil
	}
	if j.Cheater, err = cheat.New(c.Kind, c.Region, c.Position, g.config.Fleet, g.config.Slow); err != nil {
		return j, hint, err
	}
	if c.Kind == cheat.MovedData {
		j.Cheater.Disguise, c.line.KeyAt = c.Site, &[2]float64{c.Site.Lat, c.Site.Lon}
	}
	if cheat.IsTunnel(c.Kind) {
		j.Cheater.Own = g.path(c.Position)
	}
	if c.Kind == cheat.Replay {
		j.Cheater.Stolen, err = c.steal(ctx, j.Cheater.Disguise)
	}
	return j, j.Cheater.Disguise, err
}

func (c *check) askFor(subject string, key keys.Pair, hint *api.Point) api.Ask {
	ask := api.Ask{Region: c.Region, Subject: subject, SubjectKey: key.Subject().String(), Policy: c.Policy, Hint: hint}
	if c.Data {
		ask.Data = link.Data().String()
	}
	return ask
}

// steal returns reports that were honestly earned at a point: by the cheater's own key, as if before a journey, or by
// someone else's. Their challenge is never submitted, so it has no line in the history.
func (c *check) steal(ctx context.Context, at geo.Point) ([][]byte, error) {
	subject := c.Subject
	if c.rng.IntN(2) == 0 {
		subject += "-friend"
	}
	key := c.key(subject)
	challenge, refusal := c.tenant.backend.Challenge(ctx, c.askFor(subject, key, c.offer(at)))
	if refusal != nil {
		return nil, ctx.Err()
	}
	m, err := c.generator.exchanges(ctx, challenge, job{Path: new(c.generator.path(at)), Key: key})
	if err != nil {
		return nil, err
	}
	return m.Submissions[0].Reports, nil
}

// race submits, and if the check is one that is submitted again, does so at the same moment to two coordinators.
func (c *check) race(ctx context.Context) {
	var rivals sync.WaitGroup
	if c.resubmit {
		first := c.rng.IntN(len(c.tenant.each))
		for i := range 2 {
			to, submission := c.tenant.each[(first+i)%len(c.tenant.each)], c.submissions[(i+1)%len(c.submissions)]
			rivals.Go(func() { _ = c.submitOnce(ctx, to, submission) })
		}
	}
	c.submit(ctx, c.submissions[0], c.expires)
	rivals.Wait()
}

// submit is client.Submit with every round recorded. It reports whether it ended with a verdict or a refusal.
func (c *check) submit(ctx context.Context, submission api.Submission, giveUp link.Time) bool {
	for {
		pause, again := client.RetryPause(c.submitOnce(ctx, c.tenant.provers, submission))
		if !again || link.Now() > giveUp || sleep.For(ctx, pause) != nil {
			return !again
		}
	}
}

func (c *check) submitOnce(ctx context.Context, to *client.Client, submission api.Submission) error {
	submission.WithEvidence = c.withEvidence
	sent := link.Now()
	verdict, err := to.SubmitOnce(ctx, submission)
	c.note(sent, verdict, err)
	return err
}

// note records the answer to a request, which has just come.
func (c *check) note(sent link.Time, verdict *api.Verdict, err error) {
	// Rounding outwards keeps the true interval within the recorded one.
	answer := history.Answer{SentMs: link.Millis(sent - c.origin), GotMs: link.Millis(link.Now() - c.origin + time.Microsecond)}
	problem, answered := errors.AsType[*api.Problem](err)
	switch {
	case err == nil:
		answer.Outcome, answer.Reason, answer.Seq = string(verdict.Outcome), string(verdict.Reason), verdict.Seq
	case !answered:
		answer.Outcome = history.Lost
	case problem.Temporary():
		answer.Outcome, answer.Reason, answer.RetryAfterMs = history.RetryLater, string(problem.Code), float64(problem.RetryAfterMs)
		answer.Detail = problem.Detail
	default:
		answer.Outcome, answer.Reason = history.Refused, string(problem.Code)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.line.Answers = append(c.line.Answers, answer)
	if c.withEvidence && err == nil {
		c.verdict = verdict
	}
}
