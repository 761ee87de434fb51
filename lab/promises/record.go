package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

type workload struct {
	length   time.Duration
	rate     int
	seed     uint64
	scenario string
	carries  bool // the verifiers carry whenever they may
	// An upgrade goes from the previous release's program to this one.
	program, previous string
}

// A recorder plays the clients. It judges nothing.
type recorder struct {
	site    *site
	load    workload
	service service
	keys    map[string]string // API keys, by tenant

	mu     sync.Mutex // guards the rest, and each check's submissions, while clients run
	trace  trace
	newest map[string]uint64 // each tenant's highest sequence number so far
}

func (r *recorder) note(change func(*trace)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.trace)
}

// record plays the workload against a cluster that has no verdicts yet, until injure returns, and writes the trace.
// That must leave every node running.
func (r *recorder) record(ctx context.Context, injure func(context.Context) error) error {
	const grace = 5 * time.Second
	fmt.Printf("recording from %s\n", time.Now().Format(time.TimeOnly))
	finishing, stopFinishing := context.WithCancel(ctx)
	defer stopFinishing()
	starting, stopStarting := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() { r.play(finishing, starting) })
	injureErr := injure(ctx)
	if r.site.bucket != nil { // The last erasures must leave the window, or their purge may wait five minutes.
		sleep(ctx, grace)
	}
	stopStarting()
	time.AfterFunc(grace, stopFinishing)
	clients.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := errors.Join(injureErr, r.finish(ctx)); err != nil {
		r.trace.Unended = err.Error()
	}
	return r.trace.write(r.site.path(traceFile))
}

// flooded runs injure for the workload's length, and floods the service now and again meanwhile.
func (r *recorder) flooded(injure func(context.Context) error) func(context.Context) error {
	const floodAfter, floodEvery, floodFor = 15 * time.Second, 40 * time.Second, 4 * time.Second
	return func(ctx context.Context) error {
		ctx, stop := context.WithTimeout(ctx, r.load.length)
		defer stop()
		var floods sync.WaitGroup
		defer floods.Wait()
		floods.Go(func() {
			for n, wait := uint64(0), floodAfter; sleep(ctx, wait); n, wait = n+1, floodEvery {
				flooding, stop := context.WithTimeout(ctx, floodFor)
				r.flood(flooding, rand.New(rand.NewPCG(r.load.seed, 1<<61+n)))
				stop()
			}
		})
		return injure(ctx)
	}
}

// withServersAndErasures runs injure while servers are watched and subjects are erased.
func (r *recorder) withServersAndErasures(injure func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		var all sync.WaitGroup
		defer all.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		all.Go(func() { r.eraseSubjects(ctx) })
		if err := r.watchServers(ctx, &all); err != nil {
			return err
		}
		return injure(ctx)
	}
}

func newRecorder(ctx context.Context, s *site, load workload) (*recorder, error) {
	if err := s.awaitHealth(ctx); err != nil {
		return nil, err
	}
	ledger, err := s.ledgerStatus(ctx)
	if err != nil {
		return nil, err
	}
	r := &recorder{site: s, load: load, newest: map[string]uint64{}, trace: trace{
		Version: traceVersion, Scenario: load.scenario, Carries: load.carries, AuditKey: s.described().AuditKey, Replicas: len(ledger.Members),
		Logs: map[string][]verdict{}, Verified: map[string]bool{},
	}}
	if err = r.service.connect(s, 0); err != nil {
		return nil, err
	}
	r.keys, err = s.addTenants(ctx)
	r.service.streamKey = r.keys[tenants[0]]
	return r, err
}

// play starts clients at a steady rate, however slowly the service answers.
func (r *recorder) play(ctx, starting context.Context) {
	const auditEvery, repeatEvery, exportsEvery = 50 * time.Millisecond, 100 * time.Millisecond, 20 * time.Second
	load := r.load
	var all sync.WaitGroup
	for _, tenant := range tenants {
		all.Go(func() { r.follow(ctx, tenant) })
		all.Go(func() { r.keepCheckpoints(starting, tenant) })
		all.Go(func() { r.makeExtracts(starting, tenant) })
		all.Go(func() {
			for sleep(starting, auditEvery) {
				all.Go(func() { r.audit(ctx, tenant) })
			}
		})
		all.Go(func() {
			for sleep(starting, exportsEvery) {
				_ = r.export(ctx, tenant) // faults may interrupt it, and the last export must then finish the file
			}
		})
	}
	all.Go(func() {
		for sleep(starting, repeatEvery) {
			all.Go(func() { r.repeat(ctx) })
		}
	})
	all.Go(func() { r.proveData(ctx, starting) })
	begin := time.Now()
	for i := 0; starting.Err() == nil; i++ {
		sleep(starting, time.Until(begin.Add(time.Duration(i)*time.Second/time.Duration(load.rate))))
		all.Go(func() { r.visit(ctx, rand.New(rand.NewPCG(load.seed, uint64(i)))) })
	}
	all.Wait()
}

// finish waits for the cluster to recover, submits every challenge once more, and reads all that it holds.
func (r *recorder) finish(ctx context.Context) error {
	patience, unwell := 5*time.Minute, r.site.awaitHealth(ctx)
	if unwell != nil {
		patience = 30 * time.Second // the run has failed, but its logs may still show why
	}
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	var again errgroup.Group
	again.SetLimit(8) // Each batch may wait for the archive.
	for checks := range slices.Chunk(r.trace.Checks, 64) {
		var handings []handing
		for _, c := range checks {
			handings = append(handings, handing{c, c.reports()})
		}
		again.Go(func() error { r.hand(ctx, handings); return nil })
	}
	_ = again.Wait() // none fails
	var published struct{ Keys []signingKey }
	err := errors.Join(unwell, r.insist(ctx, "/v1/keys", "", &published), r.insist(ctx, "/v1/listings", tenants[0], &r.trace.Listings))
	r.trace.Keys = published.Keys
	for _, tenant := range tenants {
		r.readHead(ctx, tenant)
		if unread := r.readLog(ctx, tenant); unread != nil {
			r.trace.Unread, err = true, errors.Join(err, unread)
		}
	}
	for _, tenant := range tenants {
		err = errors.Join(err, r.verifyExport(ctx, tenant), r.lastExtracts(ctx, tenant))
	}
	r.readSetAside(ctx)
	if b := r.site.bucket; b != nil {
		err = errors.Join(err, r.site.awaitPurge(ctx))
		r.trace.Bucket = b.search(slices.DeleteFunc(slices.Clone(r.trace.Checks), func(c *check) bool { return c.Kind != erasedKind }))
	}
	return err
}
