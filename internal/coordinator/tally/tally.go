// Package tally counts checks by tenant, so that reading the counts costs no more with many tenants than with few.
//
// The metrics name only so many tenants, and have the rest as Others. The console needs every tenant's counts, but only the
// new ones, so it takes those away.
package tally

import "sync"

// Others stands in the metrics for the tenants, or their regions, that have no series of their own. No name has brackets.
const Others = "(others)"

const (
	// The firstNamed tenants to be counted have series of their own. So have those after them that are once counted busy
	// times between two calls of Take, up to mostNamed.
	firstNamed, mostNamed = 250, 500
	busy                  = 100
	// mostRegions is how many regions of the Others are named.
	mostRegions = 250
)

// Outcomes that are no verdict's.
const (
	// Refused is for an ask that got no challenge.
	Refused = "refused"
	// Waived stands in place of CONFIRMED for a verdict that went without a protection.
	Waived = "waived"
)

// A Key is one kind of a tenant's checks.
type Key struct{ Tenant, Region, Outcome, Reason string }

// A Tally is safe for concurrent use.
type Tally struct {
	mu               sync.Mutex
	recent           map[Key]uint64
	tenants, regions map[string]bool // the named
}

// New returns a Tally that has counted nothing.
func New() *Tally {
	return &Tally{recent: map[Key]uint64{}, tenants: map[string]bool{}, regions: map[string]bool{}}
}

// Add counts checks for Take.
func (t *Tally) Add(key Key, count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recent[key] += uint64(count)
	if named := len(t.tenants); named >= firstNamed && named < mostNamed && t.recent[key] >= busy {
		t.tenants[key.Tenant] = true
	}
}

// Take returns what has been added since it was last called.
func (t *Tally) Take() map[Key]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.recent
	t.recent = map[Key]uint64{}
	return taken
}

// Labels returns what the metrics call a tenant and its region.
func (t *Tally) Labels(tenant, region string) (tenantLabel, regionLabel string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case admit(t.tenants, tenant, firstNamed):
		return tenant, region
	case admit(t.regions, region, mostRegions):
		return Others, region
	}
	return Others, Others
}

func admit(named map[string]bool, name string, most int) bool {
	if !named[name] && len(named) < most {
		named[name] = true
	}
	return named[name]
}
