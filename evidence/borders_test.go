package evidence

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestOnlyPinnedBordersPass(t *testing.T) {
	hash, other := strings.Repeat("ab", 32), strings.Repeat("cd", 32)
	for name, c := range map[string]struct {
		owner  api.BorderOwner
		region string
		pins   []string
		passes bool
	}{
		"no pins":                       {api.TenantsBorder, "DE", nil, true},
		"the shared one":                {api.SharedBorder, "DE", []string{"DE=shared"}, true},
		"the tenant's, named as shared": {api.TenantsBorder, "DE", []string{"DE=shared"}, false},
		"one of an earlier release":     {"", "DE", []string{"DE=shared"}, false},
		"the tenant's, by its hash":     {api.TenantsBorder, "DE", []string{"DE=" + other, " DE=" + strings.ToUpper(hash)}, true},
		"another hash":                  {api.SharedBorder, "DE", []string{"DE=" + other}, false},
		"a server in another region":    {api.SharedBorder, "DE2", []string{"DE=shared"}, false},
	} {
		var pins []BorderPin
		for _, text := range c.pins {
			pin, err := ParseBorderPin(text)
			require.NoError(t, err)
			pins = append(pins, pin)
		}
		statement := &api.Statement{
			Servers: []api.ServerStatement{{Name: "fra-1", Region: c.region}}, Borders: []api.BorderUse{{Region: "DE", Hash: hash, Owner: c.owner}},
		}
		assert.Equal(t, c.passes, checkBorders(statement, pins) == nil, name)
	}
	for _, text := range []string{"", "DE", "DE=", "=shared", "DE=tenant", "DE=" + hash[:12], hash} {
		_, err := ParseBorderPin(text)
		assert.Error(t, err, text)
	}
}
