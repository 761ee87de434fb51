package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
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

// unanchored returns the regions that have no verifier in service inside.
func (v *view) unanchored(anchors map[string][]string) (names []string) {
	serving := map[string]bool{}
	for _, l := range v.serving {
		serving[l.ID] = true
	}
	for _, r := range v.regions {
		if listings, known := anchors[r.name]; known && !slices.ContainsFunc(listings, func(id string) bool { return serving[id] }) {
			names = append(names, r.name)
		}
	}
	return names
}

// stillUnanchored is unanchored for a view with verifiers that are only proposed, of which findAnchors knows nothing.
func (s *service) stillUnanchored(ctx context.Context, v *view, anchors map[string][]string) []string {
	proposed := slices.DeleteFunc(slices.Clone(v.serving), func(l api.ListingRecord) bool { return l.ID != "" })
	return slices.DeleteFunc(v.unanchored(anchors), func(name string) bool {
		if len(proposed) == 0 {
			return false
		}
		shape, err := s.shapeOf(ctx, v.regions[slices.IndexFunc(v.regions, func(r centred) bool { return r.name == name })])
		return err == nil && slices.ContainsFunc(bare(proposed), shape.AnchoredBy)
	})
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
