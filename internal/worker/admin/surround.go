package admin

import (
	"context"
	"fmt"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// centred is a region with the point that verifiers must surround. Its name is TENANT/NAME, or NAME if it is shared.
type centred struct {
	name, tenant string
	entry        *catalog.Region
	centre       geo.Point
}

func centres(snapshot *catalog.Snapshot) ([]centred, error) {
	var regions []centred
	for id, entry := range catalog.Regions.All(snapshot, "") {
		centre, err := snapshot.Centre(entry)
		if err != nil {
			return nil, err
		}
		tenant, _, _ := strings.Cut(id, "/")
		regions = append(regions, centred{strings.TrimPrefix(id, "/"), tenant, entry, centre})
	}
	return regions, nil
}

func (s *service) shapeOf(ctx context.Context, r centred) (*catalog.Shape, error) {
	return s.Catalog.Shape(ctx, r.tenant, r.entry.Current())
}

// unsurrounded returns the regions in which the verifiers in service could confirm nobody.
func (v *view) unsurrounded() (names []string) {
	positions, short := make([]geo.Point, len(v.serving)), v.shortage() != ""
	for i, l := range v.serving {
		positions[i] = geo.Point(l.Position)
	}
	for _, r := range v.regions {
		if short || !judge.Surrounds(r.centre, positions) {
			names = append(names, r.name)
		}
	}
	return names
}

// shortage ends a sentence with why the verifiers in service are too few for any region, if they are.
func (v *view) shortage() string {
	metros := map[string]bool{}
	for _, l := range v.serving {
		metros[l.Metro] = true
	}
	if len(v.serving) >= api.MinVerifiers && len(metros) >= judge.MinMetros {
		return ""
	}
	return fmt.Sprintf(", since a check needs %d verifiers in %d metros and there would be %d in %d", api.MinVerifiers, judge.MinMetros, len(v.serving), len(metros))
}
