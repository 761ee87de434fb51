package coordinator

// This file sends callers to another coordinator when verifiers are missing only here.

import (
	"fmt"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
)

// Sight returns the verifiers that this coordinator can use, for comparison with the others.
func (c *Coordinator) Sight(ready bool) reach.Sight {
	f, err := c.currentFleet()
	if err != nil {
		return reach.Sight{}
	}
	sight := reach.Sight{Ready: ready, Listed: len(f.candidates), Usable: make([]string, 0, len(f.candidates))}
	for i, v := range f.candidates {
		if _, usable := f.load(i); usable {
			sight.Usable = append(sight.Usable, v.Listing.Verifier)
		}
	}
	return sight
}

// elsewhere is for an ask that this coordinator's verifiers cannot confirm. If another's can, it returns a problem that
// clients take to another coordinator.
func (c *Coordinator) elsewhere(plan *plan, ask *api.Ask) error {
	lacks := func(i int) bool {
		_, usable := plan.load(i)
		return !usable
	}
	for _, peer := range c.Reach.Better() {
		picked, err := plan.picker.Pick((*geo.Point)(ask.Hint), ask.Policy, func(i int) (float64, bool) {
			return 0, peer.CanUse(plan.candidates[i].Listing.Verifier, !lacks(i))
		})
		if err == nil && slices.ContainsFunc(picked, lacks) {
			return web.Unavailable(fmt.Sprintf("this coordinator cannot use verifiers that the region needs, but %s can", peer.Name))
		}
	}
	return nil
}
