package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/internal/cluster/catalog"
)

// anchorsWait bounds the time that one look at the cluster spends on borders that it has not seen. Large ones that
// are left over wait for the next look.
const anchorsWait = time.Second

// findAnchors returns, by region, the listings that could anchor a proof there.
func findAnchors(ctx context.Context, snapshot *catalog.Snapshot) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, anchorsWait)
	defer cancel()
	found := map[string][]string{}
	for id, entry := range catalog.Regions.All(snapshot, "") {
		if listings, err := snapshot.Anchors(ctx, id, entry); err == nil {
			found[strings.TrimPrefix(id, "/")] = listings
		}
	}
	return found
}

// unanchored returns the regions that have no verifier inside among those left in service.
func (v *view) unanchored(anchors map[string][]string, stopped []string) []string {
	left := map[string]bool{}
	for _, status := range v.Verifiers {
		if status.InService && !slices.Contains(stopped, status.Name) {
			verifier, _ := catalog.Verifiers.Get(v.snapshot, status.Name)
			left[verifier.Listing] = true
		}
	}
	var names []string
	for _, r := range v.regions {
		if listings, known := anchors[r.name]; known && !slices.ContainsFunc(listings, func(id string) bool { return left[id] }) {
			names = append(names, r.name)
		}
	}
	return names
}

// restingOnOne returns the regions in which no proof could survive a liar.
func (s *service) restingOnOne(ctx context.Context, v *view) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, anchorsWait)
	defer cancel()
	for id := range catalog.Regions.All(v.snapshot, "") {
		if tenant, name, _ := strings.Cut(id, "/"); ctx.Err() == nil && s.RestsOnOne(ctx, tenant, name) {
			names = append(names, strings.TrimPrefix(id, "/"))
		}
	}
	return names
}
