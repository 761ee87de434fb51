package load

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
)

// lastSubmitters is how many of the resubmissions after the last fault are open at once.
const lastSubmitters = 128

// startAtOnce is the most checks that one goroutine starts.
const startAtOnce = 64

// ballast is memory that is never touched, and so is never really there. It makes the collector run every few seconds
// and not many times a second, each time scanning the stack of every open check.
const ballast = 256 << 20

// Plan is one load.
type Plan struct {
	Scenario *scenario.Scenario
	// Scale multiplies every rate. Zero means 1.
	Scale float64
	// Share, from 0, is this generator's part among Shares of them. Together they play exactly the checks that one
	// would, and each subject stays with one. Zero Shares means 1.
	Share, Shares int
	// Start is when the load begins, and what the history's times count from. Zero means now.
	Start time.Time
	// Healed is closed when the last fault has healed. Nil means that there is none.
	Healed <-chan struct{}
	// Ended, if set, takes each check as it ends, on any goroutine, and Run then returns none.
	Ended func(*history.Check)
}

// run is a load being played.
type run struct {
	*Generator
	Plan
	origin link.Time
	fail   context.CancelCauseFunc
	open   sync.WaitGroup
	ended  filed[history.Check]
	again  filed[resubmission]
}

// resubmission is a check that is to be submitted once more at the end.
type resubmission struct {
	Line       history.Check
	Submission api.Submission
}

// Run plays a load, and returns its checks in the order that they were due once all have ended. Arrivals never wait
// for answers. Provable is left for MarkProvable, which takes every core.
func (g *Generator) Run(ctx context.Context, plan Plan) ([]history.Check, error) {
	plan.Scale, plan.Shares = cmp.Or(plan.Scale, 1), cmp.Or(plan.Shares, 1)
	if plan.Scale < 0 || plan.Share < 0 || plan.Share >= plan.Shares {
		return nil, fmt.Errorf("cannot play share %d of %d at scale %g", plan.Share, plan.Shares, plan.Scale)
	}
	crowds, err := newCrowds(plan.Scenario)
	if err != nil {
		return nil, err
	}
	r := &run{Generator: g, Plan: plan, origin: link.FromWall(cmp.Or(plan.Start, time.Now()))}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	defer runtime.KeepAlive(make([]byte, ballast))
	for _, c := range crowds {
		r.open.Go(func() { r.stream(ctx, c) })
	}
	r.open.Wait()
	r.submitAgain(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	checks, err := r.ended.all()
	slices.SortFunc(checks, func(a, b history.Check) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return checks, err
}

// stream starts a crowd's checks. Starting a goroutine can mean waking a thread, so it leaves that to others.
func (r *run) stream(ctx context.Context, c *crowd) {
	waker, err := newWaker()
	if err != nil {
		r.fail(err)
		return
	}
	defer func() { _ = waker.Close() }()
	idle := &players{next: make(chan *arrival)}
	var starting sync.WaitGroup
	defer func() { starting.Wait(); close(idle.next) }()
	var waiting []*arrival
	start := func() {
		due := waiting
		waiting = nil
		starting.Go(func() {
			for _, a := range due {
				if !idle.offer(a) {
					r.open.Go(func() { r.player(ctx, c, a, idle) })
				}
			}
		})
	}
	for a := range c.arrivals(r.Scenario.Seconds, r.Scale) {
		if int(c.place(a.member)*float64(r.Shares)) != r.Share {
			continue
		}
		if begin := r.origin + a.at - scenario.Duration(c.stream.PrepareSeconds); begin > link.Now() || len(waiting) == startAtOnce {
			if start(); !waker.sleepUntil(ctx, begin) {
				return
			}
		}
		waiting = append(waiting, &a)
	}
	start()
}

// player plays one check after another.
func (r *run) player(ctx context.Context, c *crowd, first *arrival, idle *players) {
	// Every wait locks its context's channel, so each player has a context of its own.
	own, cancel := context.WithCancel(ctx)
	defer cancel()
	for a := first; a != nil; a = idle.await() {
		r.play(own, ctx, c, a)
	}
}

// play has the contexts of its player and of the whole run, since a prepared check outlasts the first.
func (r *run) play(ctx, whole context.Context, crowd *crowd, a *arrival) {
	p := crowd.prover(a.member)
	p.Hint, p.Transport = a.hint, crowd.stream.Transport
	c := r.newCheck(p, crowd.stream.Backend, r.origin, r.origin+a.at, a.seed)
	c.hold, c.resubmit = scenario.Duration(crowd.stream.HoldSeconds), a.resubmit
	c.trial = crowd.stream.Trial
	c.line.Server = crowd.stream.From == scenario.FromSites
	c.returning = float64(link.Mix(a.seed, 1)>>11)/(1<<53) < crowd.stream.Returning // which leaves the other draws as they are
	if c.prepares = crowd.stream.PrepareSeconds > 0; !c.prepares {
		r.end(c, c.play(ctx))
		return
	}
	j, ask, err := c.begin(ctx)
	if err != nil {
		r.end(c, err)
		return
	}
	// It waits without a goroutine. Collecting the stacks of all that wait would stop the generator for half a second.
	r.open.Add(1)
	time.AfterFunc(c.due-link.Now(), func() {
		defer r.open.Done()
		ctx, cancel := context.WithCancel(whole)
		defer cancel()
		r.end(c, c.finish(ctx, j, ask))
	})
}

func (r *run) end(c *check, err error) {
	if err != nil {
		r.fail(err)
	}
	if !c.resubmit || len(c.submissions) == 0 {
		r.file(c)
		return
	}
	if err := r.again.add(&resubmission{c.line, c.submissions[len(c.submissions)-1]}); err != nil {
		r.fail(err)
	}
}

func (r *run) file(c *check) {
	if r.Ended != nil {
		r.Ended(&c.line)
	} else if err := r.ended.add(&c.line); err != nil {
		r.fail(err)
	}
}

// submitAgain makes the resubmissions that follow the last fault. It stops if the cluster answers none for as long
// as a challenge lives.
func (r *run) submitAgain(ctx context.Context) {
	if r.Healed != nil {
		select {
		case <-r.Healed:
		case <-ctx.Done():
		}
	}
	again, err := r.again.all()
	if err != nil {
		r.fail(err)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(api.ChallengeLife, cancel)
	defer patience.Stop()
	var submitters errgroup.Group
	submitters.SetLimit(lastSubmitters)
	for i, kept := range again {
		c := &check{tenant: r.tenantAt(kept.Line.Tenant, nil), origin: r.origin, line: kept.Line}
		submission := kept.Submission
		// Half come without their reports, so that a verdict that was lost and judged again cannot pass for the first.
		if i%2 == 1 && c.line.Verdict() != nil {
			submission.Reports = nil
		}
		submitters.Go(func() error {
			if c.submit(ctx, submission, link.Now()+api.ChallengeLife) {
				patience.Reset(api.ChallengeLife)
			}
			r.file(c)
			return nil
		})
	}
	_ = submitters.Wait() // none fails
}
