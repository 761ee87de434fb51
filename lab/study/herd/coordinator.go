package herd

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/admit"
	"regioncheck/internal/ledger"
	"regioncheck/lab/cluster"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/study/verdicts"
)

const (
	tick = time.Millisecond
	// A prover takes from leastMeasuring to under mostMeasuring ticks, between its challenge and its submission.
	leastMeasuring, mostMeasuring = 30, 70
	// subjectRate is the asks a second that admission allows one subject.
	subjectRate = 200
)

// A check is one admitted ask.
type check struct {
	ledger.Proposal
	asked, limit time.Duration
	answer       answer
}

// A batch is the checks of one Submit.
type batch struct{ checks []*check }

// A stream is one of the scenario's, and the zone that its backend uses while that is there.
type stream struct {
	*scenario.Stream
	home string
}

// A coordinator does what a real one does between an ask and a saved verdict, as far as the ledger can tell.
//
// It takes an equal share of the streams that use its zone. When that zone is lost they go to the steward's, and the
// checks that it has open are submitted again there. The goroutine of play owns the fields above mu.
type coordinator struct {
	cluster.Node
	plan      *plan
	client    *ledger.Client
	admission *admit.Controller
	maker     *verdicts.Maker
	streams   []stream
	losses    map[string][]scenario.Fault // by zone
	// share is its part of its zone's load, times the plan's scale.
	share float64
	// heir takes over its checks. It is nil if no coordinator of the steward's zone is played on this host.
	heir *coordinator

	start     time.Time
	owed      []float64 // of each stream, the arrivals that are due
	measuring [mostMeasuring][]*check
	saving    sync.WaitGroup

	mu        sync.Mutex
	open      map[*batch]bool
	inherited []*check
	tally     tally
	answers   answers
}

// newCoordinator starts to connect. Its client and marks last until stop is called.
func (h *host) newCoordinator(ctx context.Context, n cluster.Node, maker *verdicts.Maker) (_ *coordinator, stop func(), _ error) {
	client, dir, err := h.connect(n, n)
	if err != nil {
		return nil, nil, err
	}
	stopKeeping, err := client.KeepMarks(vfs.Default, filepath.Join(dir, ledger.MarksFile), slog.Default())
	if err != nil {
		client.Close()
		return nil, nil, err
	}
	go client.Attend(ctx)
	c := &coordinator{
		Node: n, plan: h.plan, client: client, maker: maker, losses: map[string][]scenario.Fault{},
		owed: make([]float64, len(h.Scenario.Load)), open: map[*batch]bool{}, tally: newTally(h.length()), answers: newAnswers(),
	}
	made := time.Now()
	c.admission = admit.New(admit.Config{
		Now: func() time.Duration { return time.Since(made) }, Cores: func() meter.Reading { return meter.Reading{} }, Ledger: client.Load, Leader: client,
	})
	neighbours := slices.DeleteFunc(h.played(), func(other cluster.Node) bool { return other.Zone != n.Zone })
	c.share = h.Scale / float64(len(neighbours))
	for i := range h.Scenario.Load {
		c.streams = append(c.streams, stream{&h.Scenario.Load[i], h.homeOf(&h.Scenario.Load[i])})
		c.owed[i] = -rand.ExpFloat64()
	}
	for _, z := range h.Scenario.Zones {
		c.losses[z.Name] = h.lossesOf(z.Name)
	}
	return c, func() { stopKeeping(); client.Close() }, nil
}

// shunned reports whether backends keep away from a zone at a time.
func (c *coordinator) shunned(zone string, at time.Duration) bool {
	return slices.ContainsFunc(c.losses[zone], func(f scenario.Fault) bool {
		return at >= scenario.Duration(f.At)+failover && at < scenario.Duration(c.plan.Scenario.End(f))+comeback
	})
}

// play returns once the load has ended, and each save has been answered or given up.
// A tick that is played late keeps its own time, so the driver's lateness counts as a wait.
func (c *coordinator) play(ctx context.Context, start time.Time) {
	c.start = start
	defer c.saving.Wait()
	end := c.plan.length()
	for at := time.Duration(0); at < end+mostMeasuring*tick && sleep.Until(ctx, start.Add(at)) == nil; {
		var due []*check
		for now := time.Since(start); at <= now; at += tick {
			if at < end {
				c.arrive(at)
			}
			slot := c.slot(at)
			due = append(due, *slot...)
			*slot = (*slot)[:0]
			if c.heir != nil && c.shunned(c.Zone, at) && !c.shunned(c.Zone, at-tick) {
				c.heir.inherit(append(c.unanswered(), due...))
				due = nil
			}
		}
		c.submit(due)
	}
}

func (c *coordinator) slot(at time.Duration) *[]*check { return &c.measuring[at/tick%mostMeasuring] }

// arrive plays one tick's Poisson arrivals.
func (c *coordinator) arrive(at time.Duration) {
	for i, s := range c.streams {
		zone := s.home
		if c.shunned(zone, at) {
			zone = c.plan.steward().Zone
		}
		if zone != c.Zone {
			continue
		}
		for c.owed[i] += s.Rate.At(at.Seconds()) * c.share * tick.Seconds(); c.owed[i] > 0; c.owed[i] -= rand.ExpFloat64() {
			c.ask(s, at)
		}
	}
}

func (c *coordinator) ask(s stream, at time.Duration) {
	tenant, subject := s.draw(rand.Float64())
	refusal := c.admission.Admit(tenant, subject, subjectRate)
	if !refusal.Refused() {
		_, refusal = admit.Place(c.admission, tenant, []admit.Verifier{})
	}
	c.mu.Lock()
	c.tally.asked(at, refusal)
	c.mu.Unlock()
	if refusal.Refused() {
		return
	}
	k := &check{Proposal: c.maker.Propose(c.client.Now(), tenant, subject), asked: at, limit: time.Second}
	if s.From == scenario.FromSites {
		k.limit = 2 * time.Second
	}
	slot := c.slot(at + leastMeasuring*tick + rand.N((mostMeasuring-leastMeasuring)*tick))
	*slot = append(*slot, k)
}

// draw returns the tenant and the subject at a quantile of the stream's, as uneven as the scenario has them.
func (s stream) draw(u float64) (tenant, subject string) {
	tenant = s.Tenant
	if s.Tenants > 0 {
		tenant = s.TenantName(load.ZipfAt(u, s.Tenants, 1))
	}
	return tenant, "bettor-" + strconv.Itoa(load.ZipfAt(u, s.Subjects, s.Zipf))
}

// unanswered gives up the checks that are being measured, and returns them with those that are being saved.
func (c *coordinator) unanswered() (checks []*check) {
	for i, slot := range c.measuring {
		checks = append(checks, slot...)
		c.measuring[i] = nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := range c.open {
		checks = append(checks, b.checks...)
	}
	return checks
}

func (c *coordinator) inherit(checks []*check) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inherited = append(c.inherited, checks...)
}

// submit saves the checks that are due, with any that it has inherited.
func (c *coordinator) submit(due []*check) {
	now := time.Since(c.start)
	for _, k := range due {
		c.admission.Submitted(k.Tenant, now-k.asked)
	}
	c.mu.Lock()
	b := &batch{append(due, c.inherited...)}
	c.inherited = nil
	if len(b.checks) > 0 {
		c.open[b] = true
	}
	c.mu.Unlock()
	if len(b.checks) == 0 {
		return
	}
	proposals := make([]ledger.Proposal, len(b.checks))
	for i, k := range b.checks {
		proposals[i] = k.Proposal
	}
	c.saving.Add(1)
	c.client.Submit(proposals, func(results []ledger.Result) {
		defer c.saving.Done()
		c.answered(b, results)
	})
}

func (c *coordinator) answered(b *batch, results []ledger.Result) {
	now := time.Since(c.start)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.open, b)
	for i, k := range b.checks {
		if err := results[i].Err; err != nil {
			c.tally.Problems[fmt.Sprint("failed: ", err)]++
		} else if first := c.answers.take(k, &results[i].Saved); first {
			c.tally.saved(k, now)
		}
	}
}
