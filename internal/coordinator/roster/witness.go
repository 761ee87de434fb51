package roster

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
)

// A coordinator's own machine may have been put back with the replicas'. So it takes the ledger's word only once
// it has heard a witness: a verifier that keeps marks, or a coordinator that has heard one.

const (
	witnessPause = 200 * time.Millisecond
	// witnessAsks is how many such pauses pass between two complaints.
	witnessAsks = 50
	// relearnLimit is how long Relearn waits for the rest once it has heard one verifier. Each dials again within it.
	relearnLimit = 2 * time.Second
)

// RequireWitness is for a cluster whose verifiers have served. Learn then waits for a witness, and Ready for a verifier.
func (r *Roster) RequireWitness() { r.needsWitness.Store(true) }

func (r *Roster) witnessed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.needsWitness.Load() || r.heardCoordinator.Load() || r.firstHeard != 0 && (r.heardNotes || r.noNotesAreKept())
}

// noNotesAreKept reports whether it is no use to wait for a verifier that has notes: this coordinator has no mark that it could
// have left, or most verifiers have come without any. The caller holds r.mu.
func (r *Roster) noNotesAreKept() bool {
	heard, missing := 0, 0
	for _, m := range r.members {
		if m.view.Load().issuer != nil {
			heard++
		} else if m.expected {
			missing++
		}
	}
	return heard > missing || len(r.cfg.Marks.Mark()) == 0
}

// awaitWitness reports whether one was heard before ctx ended.
func (r *Roster) awaitWitness(ctx context.Context, addrs []string) bool {
	if r.witnessed() {
		return true
	}
	for asks := 0; !r.witnessed(); asks++ {
		if asks%witnessAsks == 0 {
			r.warnOfNoWitness()
		}
		if sleep.For(ctx, witnessPause) != nil {
			return false
		}
		r.askCoordinators(ctx, addrs)
	}
	return sleep.For(ctx, gracePeriodQuiet) == nil // Others may be a moment behind the first.
}

func (r *Roster) warnOfNoWitness() {
	r.cfg.Log.Warn("answering nothing until a verifier or another coordinator shows that the ledger has not been rolled back; " +
		"if all are gone for good, start with --without-witness")
}

// Relearn returns once Config.Marks has been told what the other coordinators, which are at addrs, have been given until now.
// All of them can tell that, and so can all verifiers. Failing both, it takes the verifiers that answer, but needs one.
func (r *Roster) Relearn(ctx context.Context, addrs []string) {
	verifiers := r.witnesses()
	if len(verifiers) == 0 {
		return
	}
	ctx, told := context.WithCancel(ctx)
	defer told()
	var asking, askedOnce sync.WaitGroup
	askedOnce.Add(len(addrs))
	for _, addr := range addrs {
		asking.Go(func() { r.awaitNotes(ctx, addr, sync.OnceFunc(askedOnce.Done)) })
	}
	go func() {
		asking.Wait()
		told()
	}()
	complain := rate.Sometimes{Interval: witnessAsks * witnessPause}
	for !slices.ContainsFunc(r.awaitVerifiers(ctx, verifiers), r.canCheckNotesOf) && sleep.For(ctx, witnessPause) == nil {
		complain.Do(r.warnOfNoWitness)
	}
	askedOnce.Wait() // A coordinator's own mark is later than the verifiers' copies.
}

// witnesses names the verifiers that should be running. There are none in a cluster that has yet to start any.
func (r *Roster) witnesses() (names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.members {
		if m.expected && (r.firstHeard != 0 || r.needsWitness.Load()) {
			names = append(names, m.name)
		}
	}
	return names
}

func (r *Roster) awaitNotes(ctx context.Context, addr string, asked func()) {
	for {
		_, noted, _ := r.askCoordinator(ctx, addr)
		if asked(); noted || sleep.For(ctx, witnessPause) != nil {
			return
		}
	}
}

// canCheckNotesOf reports whether the verifier is connected, and has brought no note under an authority that this coordinator still lacks.
func (r *Roster) canCheckNotesOf(verifier string) bool {
	m := r.Member(verifier)
	r.mu.Lock()
	streams := slices.Clone(m.streams)
	r.mu.Unlock()
	return len(streams) > 0 && !slices.ContainsFunc(streams, func(s *stream) bool {
		note := s.tooNew.Load()
		return note != nil && r.takeNote(*note, false)
	})
}

// awaitVerifiers calls the roll, since a beat may be an old one. It returns those that answered.
func (r *Roster) awaitVerifiers(ctx context.Context, names []string) []string {
	unheard := names
	for calls, allSilentAt := 1, time.Now(); ; calls++ {
		if unheard = r.silentOf(ctx, unheard); len(unheard) == len(names) {
			if allSilentAt = time.Now(); calls%witnessAsks == 0 {
				r.warnOfNoWitness()
			}
		}
		if len(unheard) == 0 || time.Since(allSilentAt) > relearnLimit || sleep.For(ctx, witnessPause) != nil {
			break
		}
	}
	// A new stream begins with the marks. An old one brings them after its answer to the second call that finds them unchanged.
	r.silentOf(ctx, names)
	r.silentOf(ctx, names)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(unheard, name) })
}

func (r *Roster) silentOf(ctx context.Context, names []string) []string {
	answer := make(chan []string, 1)
	r.RollCall(names, func(silent []string, _ error) { answer <- silent })
	select {
	case silent := <-answer:
		return silent
	case <-ctx.Done():
		return names
	}
}
