package roster

import (
	"context"
	"time"

	"regioncheck/internal/base/sleep"
)

// A coordinator's own machine may have been put back with the replicas'. So it takes the ledger's word only once
// it has heard a witness: a verifier, or a coordinator that has heard one.

const (
	witnessPause = 200 * time.Millisecond
	// witnessAsks is how many such pauses pass between two complaints.
	witnessAsks = 50
)

// RequireWitness makes Learn wait for one.
func (r *Roster) RequireWitness() { r.needsWitness.Store(true) }

func (r *Roster) witnessed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.needsWitness.Load() || r.firstHeard != 0 || r.heardCoordinator.Load()
}

// awaitWitness reports whether one was heard before ctx ended.
func (r *Roster) awaitWitness(ctx context.Context, addrs []string) bool {
	if r.witnessed() {
		return true
	}
	for asks := 0; !r.witnessed(); asks++ {
		if asks%witnessAsks == 0 {
			r.cfg.Log.Warn("answering nothing until a verifier or another coordinator shows that the ledger has not been rolled back; " +
				"if all are gone for good, start with --without-witness")
		}
		if sleep.For(ctx, witnessPause) != nil {
			return false
		}
		r.askCoordinators(ctx, addrs)
	}
	return sleep.For(ctx, gracePeriodQuiet) == nil // Others may be a moment behind the first.
}
