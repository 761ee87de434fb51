package node_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

func TestATenantIsHeldToVerifiersInItsCountries(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		c, hold := s.eu, []string{"tenants", "set", tenant, "--countries", "de, AT"}
		c.refused(1, "0 are listed in AT,DE", hold...)
		c.refused(1, "as GB", "tenants", "set", tenant, "--countries", "UK")
		c.refused(1, "not a country's code", "tenants", "set", tenant, "--countries", "EU")
		for i, country := range []string{"DE", "DE", "CH", "AT", "AT", ""} {
			s.plan.Nodes[i].Country = country
		}
		s.exits(0, "apply", s.dir, "--plan", s.planFile())
		c.must(hold...)
		assert.Contains(t, c.must("tenants", "set", tenant, "--fresh-seconds", "60"), "AT,DE")

		allowed := []string{"v1", "v2", "v4", "v5"}
		named := func() (verifiers []string) {
			verdict, _ := c.checkOnce()
			if verdict == nil {
				return nil
			}
			for _, m := range verdict.Evidence.Measurements {
				verifiers = append(verifiers, m.Verifier)
			}
			return verifiers
		}
		c.confirm()
		assert.ElementsMatch(t, allowed, named())
		usable, err := c.shared.Load().InService(t.Context())
		require.NoError(t, err)
		assert.Len(t, usable.Verifiers, len(allowed))

		assert.Contains(t, s.exits(3, "verifiers", "drain", "v1"), "wide for tenants held to AT,DE would stop")
		s.plan.Nodes[0].Country = "CH"
		s.exits(3, "apply", s.dir, "--plan", s.planFile())

		s.fleet.stop("v1")
		assert.Subset(t, allowed, named(), "not even when they are too few")
		c.refused(3, "wide for tenants held to AT,DE", "status")
		c.must("tenants", "set", tenant, "--countries", "all")
		c.confirm()
	})
}
