package coordinator

import (
	"runtime"
	"sync/atomic"
	"time"

	"regioncheck/internal/coordinator/admit"
)

const (
	// saturated is the share of the cores in use at which none is ever idle.
	saturated = 0.97
	// The share cannot pass 1. The load is 1 higher for so long a backlog, or for being saturated so long.
	fullBacklog = 300 * time.Millisecond
	fullSpell   = time.Second

	// Catching up after a stall of 100 ms leaves a backlog, and saturates the cores, for less than these.
	// While that is all that is seen, and nobody is being refused, the load reads at most coping.
	hiccupBacklog = 60 * time.Millisecond
	hiccupSpell   = 500 * time.Millisecond
	coping        = 0.8
)

// processor reads the load on the coordinator's own cores. Its base is the share of them in use,
// which follows the rate of checks and so can be steered steadily. That also shows a queue that is
// in the callers, as when each has only so many connections.
type processor struct {
	turns    *turns
	waits    *coreWaits
	refusing atomic.Bool // since the last reading

	// Only read uses the rest.
	at    time.Time
	cpu   time.Duration
	spell time.Duration // for which the cores have been saturated
}

func newProcessor() *processor {
	return &processor{turns: newTurns(runtime.GOMAXPROCS(0)), waits: newCoreWaits(), at: time.Now(), cpu: cpuTime()}
}

// note is told of each refusal by the gate.
func (p *processor) note(refusal admit.Refusal) {
	if refusal.Cause == admit.CoordinatorBusy {
		p.refusing.Store(true)
	}
}

// read returns the load since the last call, where 1 is full. Calls must not overlap.
func (p *processor) read() float64 {
	now, cpu := time.Now(), cpuTime()
	span := now.Sub(p.at)
	share := float64(cpu-p.cpu) / float64(max(span, 1)) / float64(runtime.GOMAXPROCS(0))
	p.at, p.cpu = now, cpu
	if crowded() {
		share = 1 // of what other programs leave it
	}
	return max(p.load(span, share, p.turns.backlog()), p.waits.read())
}

func (p *processor) load(span time.Duration, share float64, backlog time.Duration) float64 {
	if p.spell = min(p.spell+span, fullSpell); share < saturated {
		p.spell = 0
	}
	load := share + max(float64(backlog)/float64(fullBacklog), float64(p.spell)/float64(fullSpell))
	if refusing := p.refusing.Swap(false); !refusing && backlog < hiccupBacklog && p.spell < hiccupSpell {
		return min(load, coping)
	}
	return load
}
