package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// maxLag is how many log entries a replica may be behind and still be relied on. Under load, the
// replicas are not asked at one instant.
const maxLag = 2000

// centred is a region's name and the point that verifiers must surround.
type centred struct {
	name   string
	centre geo.Point
}

func centres(snapshot *catalog.Snapshot) ([]centred, error) {
	var regions []centred
	for id, entry := range catalog.Regions.All(snapshot, "") {
		centre, err := snapshot.Centre(entry)
		if err != nil {
			return nil, err
		}
		regions = append(regions, centred{strings.TrimPrefix(id, "/"), centre})
	}
	return regions, nil
}

func (s *service) impact(r *web.Request) (any, error) { return s.impactOf(r) }

func (s *service) impactOf(r *web.Request) (api.Impact, error) {
	v, err := s.look(r.Context())
	if err != nil {
		return api.Impact{}, err
	}
	// During a grace period every verifier may look down, and then nothing would seem to matter.
	if !s.Roster.Ready() {
		return api.Impact{}, web.Unavailable(roster.ErrGracePeriod.Error())
	}
	names, err := namedNodes(r, v.snapshot)
	if err != nil {
		return api.Impact{}, err
	}
	impact := v.impact(r.Context(), names)
	drops, err := s.drops(r.Context(), v, names)
	for _, drop := range drops {
		if !slices.Contains(slices.Concat(impact.Unsurrounded, impact.Unanchored), drop.Region) {
			impact.Drops, impact.Reasons, impact.Safe = append(impact.Drops, drop), append(impact.Reasons, drop.String()), false
		}
	}
	return impact, err
}

// namedNodes returns the nodes that the request's names and patterns match. Each must match one.
func namedNodes(r *web.Request, s *catalog.Snapshot) ([]string, error) {
	patterns := r.URL.Query()["node"]
	if len(patterns) == 0 {
		return nil, api.Refuse(api.CodeBadRequest, "name a node with ?node=NAME")
	}
	var all []string
	for name := range enrol.Nodes.All(s, "") {
		all = append(all, name)
	}
	names, idle := glob.Names(all, patterns...)
	if len(idle) > 0 {
		return nil, api.Refuse(api.CodeNotFound, "there is no node %.80q", idle[0])
	}
	return names, nil
}

// impact says what would be lost if the named nodes stopped.
func (v *view) impact(ctx context.Context, stopped []string) api.Impact {
	impact := api.Impact{Nodes: stopped}
	anchors := findAnchors(ctx, v.snapshot)
	impact.Unsurrounded = newly(v.unsurrounded, stopped)
	impact.Unanchored = newly(func(stopped []string) []string { return v.unanchored(anchors, stopped) }, stopped)
	if len(impact.Unsurrounded) > 0 {
		impact.Reasons = append(impact.Reasons, strings.Join(impact.Unsurrounded, ", ")+" would stop being surrounded")
	}
	if len(impact.Unanchored) > 0 {
		impact.Reasons = append(impact.Reasons, strings.Join(impact.Unanchored, ", ")+" would have no verifier inside")
	}
	for _, harm := range []string{v.ledgerHarm(stopped), v.coordinatorHarm(stopped)} {
		if harm != "" {
			impact.Reasons = append(impact.Reasons, harm)
		}
	}
	impact.Safe = len(impact.Reasons) == 0
	return impact
}

// newly returns the regions that would be lacking without the stopped verifiers, and are not now.
func newly(lacking func(stopped []string) []string, stopped []string) []string {
	already := slices.Sorted(slices.Values(lacking(nil)))
	return slices.DeleteFunc(lacking(stopped), func(name string) bool {
		_, found := slices.BinarySearch(already, name)
		return found
	})
}

// unsurrounded returns the regions in which the verifiers left in service could confirm nobody.
func (v *view) unsurrounded(stopped []string) []string {
	var positions []geo.Point
	metros := map[string]bool{}
	for _, verifier := range v.Verifiers {
		if verifier.InService && !slices.Contains(stopped, verifier.Name) {
			positions, metros[verifier.Metro] = append(positions, geo.Point(verifier.Position)), true
		}
	}
	var names []string
	for _, r := range v.regions {
		if len(positions) < api.MinVerifiers || len(metros) < judge.MinMetros || !judge.Surrounds(r.centre, positions) {
			names = append(names, r.name)
		}
	}
	return names
}

// ledgerHarm says why the ledger cannot do without the stopped nodes, if it cannot.
func (v *view) ledgerHarm(stopped []string) string {
	var voters, left int
	var touched bool
	for _, replica := range v.Replicas {
		if replica.Learner {
			continue
		}
		voters++
		if slices.Contains(stopped, replica.Name) {
			touched = true
		} else if replica.Problem == "" && replica.Lag <= maxLag {
			left++
		}
	}
	if majority := voters/2 + 1; touched && left < majority {
		return fmt.Sprintf("%d of %d replicas would be working, and the ledger needs %d", left, voters, majority)
	}
	return ""
}

func (v *view) coordinatorHarm(stopped []string) string {
	isStopped := func(c api.CoordinatorStatus) bool { return slices.Contains(stopped, c.Name) }
	carriesOn := func(c api.CoordinatorStatus) bool { return c.Ready && !isStopped(c) }
	if slices.ContainsFunc(v.Coordinators, isStopped) && !slices.ContainsFunc(v.Coordinators, carriesOn) {
		return "no coordinator would be ready"
	}
	return ""
}
