package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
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

// Checks that are due within a turn of each other start together, since waking for each would cost more than playing it.
// They are late by half of it on average, which counts in their wait. A stream of under busyRate a second has no turns.
const turn, busyRate = time.Millisecond, 2000

// ballast is memory that is never touched, and so is never really there. It makes the collector run every few seconds
// and not many times a second, each time scanning the stack of every open check.
const ballast = 256 << 20

// timeToWarm is enough for warmHeap.
const timeToWarm = 2 * time.Second

// warmHeap touches the memory that the load will go through between two collections. A virtual machine's host finds
// each page when it is first used, which would otherwise hold up checks just as the rate rises.
func warmHeap() {
	const piece = 1 << 20
	pieces := make([][]byte, ballast/piece)
	for i := range pieces {
		pieces[i] = bytes.Repeat([]byte{1}, piece)
	}
	runtime.GC()
}

// Plan is one load.
type Plan struct {
	Scenario *scenario.Scenario
	// Scale multiplies every rate. Zero means 1.
	Scale float64
	// Share returns this generator's part of the checks that begin in each Period, from 0. Several whose parts come from
	// one Dealer play exactly the checks that one would. Nil means all.
	Share func(ctx context.Context, period int) (Share, error)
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
	if plan.Scale = cmp.Or(plan.Scale, 1); plan.Scale < 0 {
		return nil, fmt.Errorf("cannot play at scale %g", plan.Scale)
	}
	crowds, err := newCrowds(plan.Scenario)
	if err != nil {
		return nil, err
	}
	r := &run{Generator: g, Plan: plan, origin: link.FromWall(cmp.Or(plan.Start, time.Now()))}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	defer runtime.KeepAlive(make([]byte, ballast))
	if time.Until(plan.Start) > timeToWarm {
		warmHeap()
	}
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

// stream starts a crowd's checks.
func (r *run) stream(ctx context.Context, c *crowd) {
	waker, err := newWaker()
	if err != nil {
		r.fail(err)
		return
	}
	defer func() { _ = waker.Close() }()
	idle := new(players[arrival])
	defer idle.close()
	share, sharedUntil := Share{0, 1}, time.Duration(math.MinInt64)
	for drawn := range c.arrivals(r.Scenario.Seconds, r.Scale) {
		begin := drawn.at - scenario.Duration(c.stream.PrepareSeconds)
		if r.Share != nil && begin >= sharedUntil {
			period := int(max(begin, 0) / Period)
			if share, err = r.Share(ctx, period); err != nil {
				r.fail(err)
				return
			}
			sharedUntil = time.Duration(period+1) * Period
		}
		if place := c.place(drawn.member); place < share.From || place >= share.To {
			continue
		}
		if c.stream.Rate.At(drawn.at.Seconds())*r.Scale >= busyRate {
			begin = begin.Truncate(turn) + turn
		}
		if !waker.sleepUntil(ctx, r.origin+begin) {
			return
		}
		if a := new(drawn); !idle.offer(a) {
			r.open.Go(func() { r.player(ctx, c, a, idle) })
		}
	}
}

// player plays one check after another.
func (r *run) player(ctx context.Context, c *crowd, first *arrival, idle *players[arrival]) {
	// Every wait locks its context's channel, so each player has a context of its own.
	own, cancel := context.WithCancel(ctx)
	defer cancel()
	for a, next := first, make(chan *arrival, 1); a != nil; a = idle.await(next) {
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
