package admin

import (
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
)

// Each coordinator picks among the verifiers that it hears, so a stop that costs nothing here may end a region's service at another.

// heardBy returns the cluster with the verifiers that one of Coordinators can pick, and names those that it hears and this one does not.
func (v *view) heardBy(coordinator int) (theirs *view, unheard []string) {
	theirs = new(*v)
	theirs.serving = nil
	for i, verifier := range v.Verifiers {
		if !slices.Contains(v.up[coordinator], verifier.Name) {
			continue
		}
		if !verifier.Up {
			unheard = append(unheard, verifier.Name)
		}
		if verifier.InService || !verifier.Up && !verifier.Draining && verifier.Standing == string(catalog.Active) {
			theirs.serving = append(theirs.serving, v.listed[i])
		}
	}
	return theirs, unheard
}

// withOthers adds to a proposal's impact here what it would do at each other coordinator that is ready and stays.
func (s *service) withOthers(ctx context.Context, v *view, p api.Proposal, impact api.Impact) (api.Impact, error) {
	for i, c := range v.Coordinators {
		theirs, _ := v.heardBy(i)
		if !impact.Safe || c.Name == s.Identity.Name || !c.Ready || slices.Contains(p.Stop, c.Name) || slices.Equal(theirs.serving, v.serving) {
			continue
		}
		there, err := s.weighedImpact(ctx, theirs, p)
		if err != nil {
			return impact, err
		}
		if !there.Safe {
			return qualified(there, "with the verifiers that "+c.Name+" hears"), nil
		}
	}
	return impact, nil
}

// refuseUnheard leaves a stop to another coordinator if that one hears a verifier which this one does not, and the verifier
// is to stop, or lets a region be served that the stop would end. Here the stop would seem to cost nothing.
func (s *service) refuseUnheard(ctx context.Context, v *view, names ...string) error {
	for i, c := range v.Coordinators {
		theirs, unheard := v.heardBy(i)
		if c.Name == s.Identity.Name || len(unheard) == 0 {
			continue
		}
		impact, err := s.weighedImpact(ctx, theirs, api.Proposal{Stop: names})
		if err != nil {
			return err
		}
		if endsService(impact) || slices.ContainsFunc(names, func(name string) bool { return slices.Contains(unheard, name) }) {
			return web.Unavailable(s.Identity.Name + " does not hear " + some(unheard) + ", and " + c.Name + " does: ask that coordinator")
		}
	}
	return nil
}
