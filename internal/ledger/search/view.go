package search

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
)

// A View is an index's segments as one listing found them. It never changes. An old one gives no wrong answer, since no pack gains verdicts.
type View struct {
	Secret *Secret
	// Segments has those in each state.
	Segments [Retired + 1][]*Segment

	markers []string
	covers  map[[32]byte]Cover
}

// A Cover is a segment, and the number that a pack has in it.
type Cover struct {
	*Segment
	Pack uint32
}

// Cover returns the largest ready segment that has a pack. A nil view has none.
func (v *View) Cover(sum [32]byte) (c Cover, covered bool) {
	if v != nil {
		c, covered = v.covers[sum]
	}
	return c, covered
}

// Look lists the index. It reads only the descriptions that an earlier view lacks, which may be nil.
func (s *Secret) Look(ctx context.Context, a pack.Archive, earlier *View) (*View, error) {
	markers, err := a.List(ctx, markerPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the search index: %w", err)
	}
	slices.Sort(markers)
	known := map[string]*Segment{}
	if earlier != nil && *earlier.Secret == *s {
		if slices.Equal(markers, earlier.markers) && len(earlier.Segments[Begun]) == 0 {
			return earlier, nil
		}
		for _, segment := range earlier.Segments[Ready] {
			known[segment.ID] = segment
		}
	}
	states := statesOf(markers)
	ids := slices.Sorted(maps.Keys(states))
	segments := make([]*Segment, len(ids))
	if err := parallel.Try(requestsAtOnce, ids, func(i int, id *string) error {
		segments[i] = known[*id]
		if segments[i] != nil {
			return nil
		}
		segments[i] = &Segment{ID: *id, secret: s}
		return segments[i].readDescription(ctx, a)
	}); err != nil {
		return nil, err
	}
	v := &View{Secret: s, markers: markers, covers: map[[32]byte]Cover{}}
	for _, segment := range segments {
		v.add(segment, states[segment.ID])
	}
	return v, nil
}

func statesOf(markers []string) map[string]State {
	states := map[string]State{}
	for _, name := range markers {
		if state := slices.Index(markerSuffixes, path.Ext(name)); state >= 0 {
			id := strings.TrimPrefix(strings.TrimSuffix(name, path.Ext(name)), markerPrefix)
			states[id] = max(states[id], State(state))
		}
	}
	return states
}

func (v *View) add(s *Segment, state State) {
	if state == Ready && len(s.Packs) == 0 {
		state = Begun
	}
	v.Segments[state] = append(v.Segments[state], s)
	if state != Ready {
		return
	}
	for n, sum := range s.Packs {
		if other, covered := v.covers[sum]; !covered || len(other.Packs) < len(s.Packs) {
			v.covers[sum] = Cover{s, uint32(n)}
		}
	}
}
