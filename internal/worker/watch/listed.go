package watch

import (
	"cmp"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

// listedOutage is one that a status or a statement shows. Its Area is empty, or a tenant and a region.
type listedOutage struct {
	Area   string `json:"area"`
	FromMs int64  `json:"from_ms"`
	ToMs   int64  `json:"to_ms"`
}

func (o listedOutage) region() string {
	_, region, _ := strings.Cut(o.Area, "/")
	return region
}

func (o listedOutage) shown(c *calendar) api.Outage {
	from, to := c.dates(span{o.FromMs, o.ToMs})
	return api.Outage{Region: o.region(), From: from, To: to}
}

// outagesIn returns the parts of some outages that are listed and lie in a period.
func outagesIn(all []state.Outage, period span, tenant string) (parts []listedOutage) {
	for _, e := range partsIn(all, period) {
		if e.Stamp != "" {
			continue
		}
		o := listedOutage{FromMs: e.FromMs, ToMs: e.ToMs}
		if e.Region != "" {
			o.Area = scoped(tenant, e.Region)
		}
		parts = append(parts, o)
	}
	slices.SortStableFunc(parts, func(a, b listedOutage) int {
		return cmp.Or(cmp.Compare(a.FromMs, b.FromMs), cmp.Compare(a.Area, b.Area))
	})
	return parts
}

func partsIn(all []state.Outage, period span) (parts []state.Outage) {
	for _, e := range all {
		if e.FromMs < period.ToMs && e.ToMs > period.FromMs {
			e.FromMs, e.ToMs = max(e.FromMs, period.FromMs), min(e.ToMs, period.ToMs)
			parts = append(parts, e)
		}
	}
	return parts
}

// joinListed makes one of the outages in an area that touch. They must be in order within each area.
func joinListed(all []listedOutage) (kept []listedOutage) {
	latest := map[string]int{}
	for _, o := range all {
		if i, known := latest[o.Area]; known && kept[i].ToMs >= o.FromMs {
			kept[i].ToMs = max(o.ToMs, kept[i].ToMs)
		} else {
			latest[o.Area] = len(kept)
			kept = append(kept, o)
		}
	}
	return kept
}
