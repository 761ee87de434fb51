package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/geo"
)

func (r *rig) holdTo(countries ...string) {
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		tenant, _ := catalog.Tenants.Read(tx, northline)
		tenant.Countries = countries
		catalog.Tenants.Put(tx, northline, tenant)
		return nil
	}))
}

// putAbroad lists one verifier in Canada, and the rest in the United States.
func (r *rig) putAbroad(name string) {
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		for _, v := range r.colorado.Verifiers {
			verifier, _ := catalog.Verifiers.Read(tx, v.Verifier)
			verifier.WebSocket = "wss://example.com/"
			verifier.Country = "US"
			if v.Verifier == name {
				verifier.Country = "CA"
			}
			catalog.Verifiers.Put(tx, v.Verifier, verifier)
		}
		return nil
	}))
}

func TestNoWayOfPickingLeavesATenantsCountries(t *testing.T) {
	targets := func(issued *api.Challenge, err error) (names []string) {
		if err == nil {
			for _, target := range issued.Verifiers {
				names = append(names, target.ID)
			}
		}
		return names
	}
	for way, pick := range map[string]func(r *rig, ask *ServerAsk) []string{
		"ask":  func(r *rig, _ *ServerAsk) []string { return targets(r.ask()) },
		"slot": func(r *rig, ask *ServerAsk) []string { return targets(r.IssueForServer(r.t.Context(), northline, ask)) },
		"server": func(r *rig, ask *ServerAsk) []string {
			return targets(r.IssueForServer(r.t.Context(), northline, &ServerAsk{Ask: ask.Ask}))
		},
		"follow-up": func(r *rig, ask *ServerAsk) []string {
			denver := followup.Verifier{Metro: "den", Position: geo.Point(r.colorado.Verifiers[0].Position)}
			return targets(r.FollowUp(r.t.Context(), northline, &ask.Ask, []followup.Disc{{Verifier: denver, RadiusKm: 900}}))
		},
		"preparation": func(r *rig, ask *ServerAsk) (names []string) {
			if prepared, err := r.likelyApart(r.t.Context(), &admitted{Ask: &ask.Ask, tenant: northline, account: northline}); err == nil {
				for _, likely := range prepared.Verifiers {
					names = append(names, likely.ID)
				}
			}
			return names
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			named := func() []string { return pick(r, r.slotAsk(r.Ledger.Now().Ms)) }
			r.putAbroad("")
			r.holdTo("US")
			usual := named()
			require.NotEmpty(t, usual, way)
			for _, name := range usual {
				r.putAbroad(name)
				assert.NotContains(t, named(), name, way)
			}
			r.holdTo("DE")
			assert.Empty(t, named(), way)
			r.holdTo()
			assert.NotEmpty(t, named(), way)
		})
	}
}
