package admin

import (
	"context"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/coordinator/web"
)

// checkCoverage refuses a stop, whose impact here is given, if a region could not be served without its verifiers:
// here, at another coordinator, or once an outage has ended.
func (s *service) checkCoverage(ctx context.Context, v *view, impact api.Impact) error {
	if endsService(impact) {
		return refuseImpact(impact)
	} else if err := s.refuseUnheard(ctx, v, impact.Nodes...); err != nil {
		return err
	}
	later, err := s.afterOutage(ctx, v, api.Proposal{Stop: impact.Nodes})
	if err == nil && !later.Safe {
		return refuseImpact(later)
	}
	return err
}

// endsService covers a region that stays surrounded and anchored, but in which every proof would rest on one verifier.
func endsService(impact api.Impact) bool {
	return len(impact.Unsurrounded)+len(impact.Unanchored) > 0 || slices.ContainsFunc(impact.Drops, confirmsNobody)
}

func confirmsNobody(drop api.Drop) bool { return drop.After == 0 }

// checkWithout is checkCoverage for one node.
func (s *service) checkWithout(ctx context.Context, v *view, name string) error {
	impact, err := s.weighedImpact(ctx, v, api.Proposal{Stop: []string{name}})
	if err != nil {
		return err
	}
	return s.checkCoverage(ctx, v, impact)
}

// afterOutage is a proposal's impact on regions once the verifiers that are out by a fault or a rotation are back. A region that
// is short of them now would otherwise protect none of the rest. Those that the proposal stops are not waited for.
func (s *service) afterOutage(ctx context.Context, v *view, p api.Proposal) (api.Impact, error) {
	mended := *v
	mended.serving = slices.Clone(v.serving)
	var absent []string
	for _, l := range v.listed {
		if standing.Listed(v.snapshot, l.ID) == standing.InService && !slices.Contains(v.serving, l) && !slices.Contains(p.Stop, l.Verifier) {
			mended.serving, absent = append(mended.serving, l), append(absent, l.Verifier)
		}
	}
	if len(absent) > 0 {
		if impact, err := s.weighedImpact(ctx, &mended, p); err != nil || endsService(impact) {
			return qualified(impact, "with "+some(absent)+" back in service"), err
		}
	}
	return api.Impact{Nodes: p.Stop, Safe: true}, nil
}

// qualified says when an impact's reasons hold.
func qualified(impact api.Impact, when string) api.Impact {
	for i, reason := range impact.Reasons {
		impact.Reasons[i] = when + ", " + reason
	}
	return impact
}

// discountRotating takes out of service the verifiers that have been told to replace their keys, as they are about to leave it.
func (v *view) discountRotating() {
	for i, verifier := range v.Verifiers {
		if node, found := enrol.Nodes.Get(v.snapshot, verifier.Name); found && node.StaleKey && verifier.InService {
			v.Verifiers[i].InService = false
			v.serving = slices.DeleteFunc(v.serving, func(l api.ListingRecord) bool { return l.Verifier == verifier.Name })
		}
	}
}

// checkInterruption refuses to take a verifier out of service for a while, if a region needs it.
func (s *service) checkInterruption(r *web.Request, tx *catalog.Tx, name string) error {
	verifier, found := catalog.Verifiers.Get(tx.Snapshot(), name)
	if !found {
		return nil
	}
	takeTurn(tx)
	if forced(r) || standing.Listed(tx.Snapshot(), verifier.Listing) != standing.InService {
		return nil
	}
	v, err := s.steadyLook(r.Context())
	if err != nil {
		return err
	}
	return s.checkWithout(r.Context(), v, name)
}
