package run

import (
	"context"
	"slices"
	"sync"

	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/run/scenario"
)

// blocked lists when nodes were stopped, cut off or blocked, on whichever host they ran.
type blocked struct {
	mu     sync.Mutex
	faults []history.Fault
}

func (b *blocked) list() []history.Fault {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.faults)
}

// note returns victims, with the side effect of listing them.
func (b *blocked) note(s *scenario.Scenario, victims faults.Victims) faults.Victims {
	return func(ctx context.Context, n int) ([]string, error) {
		names, err := victims(ctx, n)
		b.mu.Lock()
		defer b.mu.Unlock()
		if f := s.Faults[n]; f.Do != scenario.Lie && f.Do != scenario.SlowDisk && f.Do != scenario.SlowLink {
			for _, name := range names {
				b.faults = append(b.faults, history.Fault{FromMs: 1000 * f.At, ToMs: 1000 * s.End(f), Do: string(f.Do), Node: name})
			}
		}
		return names, err
	}
}
