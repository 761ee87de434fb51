package coordinator

import (
	"regioncheck/internal/base/lazy"
	"regioncheck/internal/cluster/catalog"
)

// within returns the plan for a tenant that is held to some countries. Its fleet lacks every other verifier, so no way
// of picking can name one: not a spare, a last resort, a second look, a follow-up or a browser's preparation.
func (p *plan) within(countries catalog.Countries) *lazy.Value[plan] {
	key := countries.String()
	made, found := p.narrowed.Load(key)
	if !found {
		made, _ = p.narrowed.LoadOrStore(key, lazy.New(func() *plan { return p.only(countries).newPlan(p.region) }))
	}
	return made.(*lazy.Value[plan])
}

// only returns the fleet without the verifiers of other countries.
func (f *fleet) only(countries catalog.Countries) *fleet {
	part := *f
	part.candidates = nil
	part.indexes = map[string]int{}
	for _, v := range f.candidates {
		if countries.Allow(v.country) {
			part.indexes[v.Listing.Verifier] = len(part.candidates)
			part.candidates = append(part.candidates, v)
		}
	}
	return &part
}
