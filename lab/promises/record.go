package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

type workload struct {
	length   time.Duration
	rate     int
	seed     uint64
	scenario string
}

// A recorder plays the clients. It judges nothing.
type recorder struct {
	site    *site
	service *service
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

// record plays the workload against a cluster that has no verdicts yet, while injure runs, and writes the trace.
// Once its context ends, injure must leave every node running.
func record(ctx context.Context, s *site, load workload, injure func(context.Context) (harm, error)) error {
	r, err := newRecorder(ctx, s)
	if err != nil {
		return err
	}
	r.trace.Scenario = load.scenario
	fmt.Printf("recording for %v from %s\n", load.length, time.Now().Format(time.TimeOnly))
	starting, stopStarting := context.WithTimeout(ctx, load.length)
	defer stopStarting()
	var faults sync.WaitGroup
	var injureErr error
	faults.Go(func() { r.trace.harm, injureErr = injure(starting) })
	r.play(ctx, starting, load)
	faults.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := errors.Join(injureErr, r.finish(ctx)); err != nil {
		r.trace.Unended = err.Error()
	}
	return r.trace.write(s.path(traceFile))
}

func newRecorder(ctx context.Context, s *site) (*recorder, error) {
	if err := s.awaitHealth(ctx); err != nil {
		return nil, err
	}
	ledger, err := s.ledgerStatus(ctx)
	if err != nil {
		return nil, err
	}
	r := &recorder{site: s, newest: map[string]uint64{}, trace: trace{
		Version: traceVersion, AuditKey: s.AuditKey, Replicas: len(ledger.Members),
		Logs: map[string][]verdict{}, Verified: map[string]bool{},
	}}
	if r.service, err = newService(s); err != nil {
		return nil, err
	}
	r.keys, err = s.addTenants(ctx)
	return r, err
}

// play starts clients at a steady rate, however slowly the service answers.
func (r *recorder) play(ctx, starting context.Context, load workload) {
	const (
		grace                    = 5 * time.Second
		floodAfter, floodEvery   = 15 * time.Second, 40 * time.Second
		floodFor                 = 4 * time.Second
		auditEvery, exportsEvery = 50 * time.Millisecond, 20 * time.Second
	)
	ctx, stop := context.WithTimeout(ctx, load.length+grace)
	defer stop()
	var all sync.WaitGroup
	for _, tenant := range tenants {
		all.Go(func() { r.follow(ctx, tenant) })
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
		for n, wait := uint64(0), floodAfter; sleep(starting, wait); n, wait = n+1, floodEvery {
			flooding, stop := context.WithTimeout(starting, floodFor)
			r.flood(flooding, rand.New(rand.NewPCG(load.seed, 1<<61+n)))
			stop()
		}
	})
	begin := time.Now()
	for i := 0; starting.Err() == nil; i++ {
		sleep(starting, time.Until(begin.Add(time.Duration(i)*time.Second/time.Duration(load.rate))))
		all.Go(func() { r.visit(ctx, rand.New(rand.NewPCG(load.seed, uint64(i)))) })
	}
	all.Wait()
}

// finish waits for the cluster to mend itself, submits every challenge once more, and reads all that it holds.
func (r *recorder) finish(ctx context.Context) error {
	ctx, stop := context.WithTimeout(ctx, 5*time.Minute)
	defer stop()
	if err := r.site.awaitHealth(ctx); err != nil {
		return err
	}
	for checks := range slices.Chunk(r.trace.Checks, 64) {
		var handings []handing
		for _, c := range checks {
			handings = append(handings, handing{c, c.reports()})
		}
		r.hand(ctx, handings)
	}
	var published struct{ Keys []signingKey }
	err := errors.Join(r.insist(ctx, "/v1/keys", "", &published), r.insist(ctx, "/v1/listings", tenants[0], &r.trace.Listings))
	r.trace.Keys = published.Keys
	for _, tenant := range tenants {
		r.readHead(ctx, tenant)
		err = errors.Join(err, r.readLog(ctx, tenant), r.verifyExport(ctx, tenant))
	}
	return err
}
