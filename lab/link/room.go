package link

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/verifier"
)

// A run is too short to fill a verifier with connections, so the lab works out how many would have found room. It takes
// each verifier to have verifierMemory, and its present rate to have lasted since its browsers were last checked.
const (
	verifierMemory = 2 << 30
	checkedEvery   = 3 * time.Minute
	// rateMemory is the time over which a verifier's rate is averaged.
	rateMemory = time.Second
)

// rooms follows the rate of browsers at each verifier. It is safe for concurrent use.
type rooms struct {
	mu    sync.Mutex
	rates map[string]*decaying
}

type decaying struct {
	perSecond float64
	at        Time
}

// visit counts a browser at each of its verifiers, and returns a bit for each that would have kept its connection.
func (r *rooms) visit(now Time, targets []api.Target) (kept uint16) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range targets {
		rate := r.rates[targets[i].ID]
		if rate == nil {
			rate = new(decaying)
			r.rates[targets[i].ID] = rate
		}
		rate.perSecond, rate.at = rate.perSecond*math.Exp(-float64(now-rate.at)/float64(rateMemory))+1/rateMemory.Seconds(), now
		if rand.Float64()*rate.perSecond*checkedEvery.Seconds() < float64(verifier.RoomToKeep(verifierMemory)) {
			kept |= 1 << i
		}
	}
	return kept
}
