package console

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

const (
	// peerPath is where one coordinator asks another for its history.
	peerPath    = "/v1/console/peer-activity"
	peerTimeout = time.Second
	// settleMs is how long after its end every coordinator is taken to have noted a slot.
	settleMs = 500
)

// question says whose activity is wanted. No tenant means all.
type question struct {
	Tenant string `json:"tenant"`
	Waits  bool   `json:"waits"`
}

// activity is what all coordinators have done lately.
type activity struct {
	SlotMs int64 `json:"slot_ms"`
	// Slots are in order of time, and Total is their sum.
	Slots []slot `json:"slots"`
	Total slot   `json:"total"`
	// Reasons divide up what was not confirmed, the commonest first.
	Reasons []rise `json:"reasons"`
	// Regions are in the order of their names.
	Regions []*regionActivity `json:"regions"`
	// Missing names the coordinators that did not answer, whose checks are left out.
	Missing []string `json:"missing"`
	// Removed names those that have left the cluster, and taken their checks with them.
	Removed []string `json:"removed"`
	// Started are those that started after the first slot began. Any checks that they made before that are left out.
	Started []start `json:"started"`
	// Losses are those of status, in the regions that the key may know of.
	Losses []api.Drop `json:"losses"`
}

type start struct {
	Name string    `json:"name"`
	At   time.Time `json:"at"`
}

// regionActivity counts one region's outcomes in the last recentSlots, and in those before.
type regionActivity struct {
	Name    string            `json:"name"`
	Recent  map[string]uint64 `json:"recent"`
	Earlier map[string]uint64 `json:"earlier"`
	// Reasons divide up the recent checks that were not confirmed.
	Reasons map[string]uint64 `json:"reasons"`
}

func (a *regionActivity) add(r rise, recent bool) {
	if !recent {
		a.Earlier[r.Outcome] += r.Count
	} else if a.Recent[r.Outcome] += r.Count; r.Reason != "" {
		a.Reasons[r.Reason] += r.Count
	}
}

type slot struct {
	EndMs    int64             `json:"end_ms"`
	Outcomes map[string]uint64 `json:"outcomes"`
	// P50Ms and P99Ms are upper bounds on the time from a submission to its answer.
	P50Ms float64 `json:"p50_ms,omitzero"`
	P99Ms float64 `json:"p99_ms,omitzero"`

	waits map[float64]uint64
}

func (s *service) activity(r *web.Request) (any, error) {
	// Waits are not kept by tenant, so only the operator sees them.
	q := question{Tenant: r.Tenant, Waits: r.Allows(api.ScopeMonitor)}
	if !q.Waits && (!r.Allows(api.ScopeAudit) || r.Tenant == "") {
		return nil, api.Refuse(api.CodeForbidden, "the API key lacks the scope %q or %q", api.ScopeAudit, api.ScopeMonitor)
	}
	lastMs := (s.Ledger.NowMs() - settleMs) / slotMs * slotMs
	ctx, cancel := context.WithTimeout(r.Context(), peerTimeout)
	defer cancel()
	coordinators := enrol.WithRole(s.Catalog.Snapshot(), identity.Coordinator)
	shares, failures := make([]share, len(coordinators)), make([]error, len(coordinators))
	var asking sync.WaitGroup
	for i, node := range coordinators {
		if node.Spec.Name == s.Identity.Name {
			shares[i] = s.history.of(q)
		} else {
			asking.Go(func() { failures[i] = s.peers.Post(ctx, node.Spec.Address, peerPath, q, &shares[i]) })
		}
	}
	asking.Wait()
	var (
		rises   []rise
		missing []string
		started []start
	)
	for i, node := range coordinators {
		if failures[i] != nil {
			missing = append(missing, node.Spec.Name)
			continue
		}
		rises = append(rises, shares[i].Rises...)
		if startMs := s.Ledger.NowMs() - shares[i].UpMs; startMs > lastMs-keptSlots*slotMs {
			started = append(started, start{node.Spec.Name, time.UnixMilli(startMs).UTC()})
		}
	}
	answer := sum(rises, lastMs)
	answer.Missing, answer.Removed, answer.Started = missing, s.history.removed(coordinators), started
	losses, err := s.Losses(r.Context())
	answer.Losses = slices.DeleteFunc(losses, func(loss api.Drop) bool {
		owner, _, own := strings.Cut(loss.Region, "/")
		return own && r.Tenant != "" && owner != r.Tenant
	})
	return answer, err
}

func (s *service) peerSlots(r *web.Request) (any, error) {
	if err := r.NeedCoordinator(); err != nil {
		return nil, err
	}
	var q question
	if err := r.Decode(&q, 1<<10); err != nil {
		return nil, err
	}
	return s.history.of(q), nil
}

// sum adds up the rises of the slots that end with lastMs.
func sum(rises []rise, lastMs int64) activity {
	a := activity{SlotMs: slotMs, Slots: make([]slot, keptSlots), Total: newSlot(lastMs)}
	for i := range a.Slots {
		a.Slots[i] = newSlot(lastMs - int64(keptSlots-1-i)*slotMs)
	}
	reasons, regions := map[series]uint64{}, map[string]*regionActivity{}
	for _, r := range rises {
		switch {
		case r.EndMs < a.Slots[0].EndMs || r.EndMs > lastMs:
		case r.Region != "":
			if regions[r.Region] == nil {
				regions[r.Region] = &regionActivity{r.Region, map[string]uint64{}, map[string]uint64{}, map[string]uint64{}}
			}
			regions[r.Region].add(r, r.EndMs > lastMs-recentSlots*slotMs)
		default:
			a.Slots[(r.EndMs-a.Slots[0].EndMs)/slotMs].add(r)
			if a.Total.add(r); r.Reason != "" {
				reasons[r.series] += r.Count
			}
		}
	}
	a.Regions = slices.SortedFunc(maps.Values(regions), func(a, b *regionActivity) int { return cmp.Compare(a.Name, b.Name) })
	for i := range a.Slots {
		a.Slots[i].rankWaits()
	}
	a.Total.rankWaits()
	for s, count := range reasons {
		a.Reasons = append(a.Reasons, rise{series: s, EndMs: lastMs, Count: count})
	}
	slices.SortFunc(a.Reasons, func(a, b rise) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Reason, b.Reason)) })
	return a
}

func newSlot(endMs int64) slot {
	return slot{EndMs: endMs, Outcomes: map[string]uint64{}, waits: map[float64]uint64{}}
}

func (s *slot) add(r rise) {
	if r.WaitMs > 0 {
		s.waits[r.WaitMs] += r.Count
	} else {
		s.Outcomes[r.Outcome] += r.Count
	}
}

func (s *slot) rankWaits() {
	var all, quicker uint64
	for _, count := range s.waits {
		all += count
	}
	for _, ms := range slices.Sorted(maps.Keys(s.waits)) {
		if 2*quicker < all {
			s.P50Ms = ms
		}
		if 100*quicker < 99*all {
			s.P99Ms = ms
		}
		quicker += s.waits[ms]
	}
}
