package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	rushKind   = "rush"
	rushRate   = 5000 // asks a second
	rushLength = 18 * time.Second
	rushBatch  = 50
	// linkCarries is how many of the rush's saves a second a replica's link can replicate, which is about a fifth of the rush.
	// The link is sized by it, so that smaller saves do not ease the overload. With the saves of 0.7.0 it has 1 MB/s.
	linkCarries = 900
	// settlesWithin is how long after a stall the service has to be steady, and calmWithin how long after a rush to be normal.
	settlesWithin, calmWithin = 4 * time.Second, 2 * time.Second
)

// A rush is far more checks by the first tenant than the ledger can save. It was steady from one instant until it ended.
type rush struct {
	Steady, Ended instant
	Terms         [2]uint64 // the ledger's, at those instants
}

// rushAfterAStall narrows the replicas' links and pauses them all for 5 s, in the last two of which a rush begins. A coordinator dies as they wake.
func (d *drill) rushAfterAStall() {
	link := linkCarries * d.measureASave()
	fmt.Printf("each replica's link carries %.0f bytes a second\n", link)
	d.narrow(rate.Limit(link), d.names...)
	defer d.narrow(0)
	d.wait(2 * time.Second)
	d.pause(d.names...)
	d.wait(3 * time.Second)
	var rushing sync.WaitGroup
	rushing.Go(func() { d.rush(d.ctx) })
	sleep(d.ctx, 2*time.Second)
	d.revive(d.names...)
	d.restart("c3")
	rushing.Wait()
	d.normal("after a rush")
}

// measureASave gives the bytes that the replicas send one another for one of the rush's saves. It makes a tenth of a rush on
// free links, and takes away what the other clients need in as long a time.
func (d *drill) measureASave() float64 {
	const batches, length = 20, 2 * time.Second
	bytesPerSecond := func(during func()) (float64, time.Duration) {
		began, before := time.Now(), d.replicated.Load()
		during()
		took := time.Since(began)
		return float64(d.replicated.Load()-before) / took.Seconds(), took
	}
	usual, _ := bytesPerSecond(func() { d.wait(length) })
	var saves atomic.Int64
	raised, took := bytesPerSecond(func() {
		var all sync.WaitGroup
		defer all.Wait()
		for i := range uint64(batches) {
			all.Go(func() { saves.Add(int64(d.rushOnce(d.ctx, 1<<32+i))) })
			d.wait(length / batches)
		}
	})
	if saves.Load() == 0 || raised <= usual {
		d.must(fmt.Errorf("a save's size is not known: %d saves took the replicas from %.0f to %.0f bytes a second", saves.Load(), usual, raised))
	}
	return (raised - usual) * took.Seconds() / float64(saves.Load())
}

// rushOnce plays the ith batch of a rush, and says how many of its asks got a challenge.
func (r *recorder) rushOnce(ctx context.Context, i uint64) int {
	v := r.plainVisit(ctx, rand.New(rand.NewPCG(r.load.seed, 1<<57+i)), rushKind, tenants[0])
	v.subject = fmt.Sprint(rushKind, "-", i)
	var handings []handing
	for _, c := range v.ask(rushBatch) {
		handings = append(handings, handing{check: c})
	}
	if len(handings) > 0 {
		r.hand(ctx, handings)
	}
	return len(handings)
}

// rush asks at a steady rate whatever it is told, and submits each challenge at once, with no reports, until it has an answer.
func (r *recorder) rush(ctx context.Context) {
	var all sync.WaitGroup
	var done rush
	var first sync.Once
	ctx, stop := context.WithTimeout(ctx, rushLength+normalWithin)
	defer stop()
	begin := time.Now()
	for i := uint64(0); time.Since(begin) < rushLength && sleep(ctx, time.Until(begin.Add(time.Duration(i)*rushBatch*time.Second/rushRate))); i++ {
		all.Go(func() {
			if r.rushOnce(ctx, i) == 0 {
				return
			}
			first.Do(func() {
				all.Go(func() {
					sleep(ctx, settlesWithin)
					done.Terms[0], done.Steady = r.term(ctx), now()
				})
			})
		})
	}
	done.Ended, done.Terms[1] = now(), r.term(ctx)
	all.Wait()
	r.note(func(t *trace) { t.Rushes = append(t.Rushes, done) })
}

// term gives the highest that a replica tells.
func (r *recorder) term(ctx context.Context) (term uint64) {
	status, _ := r.site.ledgerStatus(ctx) // 0 breaks the rule
	for _, m := range status.Members {
		term = max(term, m.Term)
	}
	return term
}
