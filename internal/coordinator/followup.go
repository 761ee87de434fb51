package coordinator

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// FollowUp is Issue with the verifiers that may prove the subject to be outside the region, given the discs of its
// failed checks. The ask's hint is where the subject is said to be. It refuses with not_found if there are none.
func (c *Coordinator) FollowUp(ctx context.Context, tenant string, ask *api.Ask, discs []followup.Disc) (*api.Challenge, error) {
	a, err := c.admit(tenant, tenant, ask)
	if err != nil {
		return nil, err
	}
	a.shapes, err = c.shapesOf(ctx, tenant, ask)
	if err != nil {
		return nil, err
	}
	return c.issueOnCore(ctx, longTurnWait, a, func(a *admitted) (*api.Challenge, error) {
		set := a.plan.follower().Pick(geo.Circle{Centre: geo.Point(*ask.Hint), RadiusKm: api.SiteErrorKm}, discs, func(i int) bool {
			_, usable := a.plan.load(i)
			return usable
		})
		if len(set) == 0 {
			return nil, api.Refuse(api.CodeNotFound, "no other verifiers could show where the server is")
		}
		for _, i := range set {
			a.picked = append(a.picked, pick.Choice{Index: i})
		}
		aimed := *ask
		aimed.Hint, a.Ask = &a.plan.candidates[set[0]].Position, &aimed
		return c.issue(a)
	})
}

func (f *fleet) newFollower(r *region.Region) *followup.Picker {
	verifiers := make([]followup.Verifier, len(f.candidates))
	for i, v := range f.candidates {
		verifiers[i] = followup.Verifier{Metro: v.Metro, Position: geo.Point(v.Position)}
	}
	return followup.New(r, verifiers)
}
