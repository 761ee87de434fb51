package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAPlanIsBuiltOnceForEachShapeAndFleet(t *testing.T) {
	c := &Coordinator{Config: Config{Catalog: catalog.New(catalogtest.New())}}
	c.fleet.Store(&fleet{speed: api.LeastSpeed})
	put := func(name string, shape *region.Region) *plan {
		require.NoError(t, c.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			return catalog.PutRegion(tx, catalog.RegionID("", name), shape, time.Now())
		}))
		p, err := c.planFor(t.Context(), "northline", name)
		require.NoError(t, err)
		return p
	}
	square, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,1],[0,0]]]}`), region.Options{})
	require.NoError(t, err)
	colorado := recordtest.NewColorado(t).Region

	first := put("a", colorado)
	assert.NotSame(t, first, put("a", square))
	assert.Same(t, first, put("b", colorado))
	c.fleet.Store(&fleet{speed: api.LeastSpeed})
	assert.NotSame(t, first, put("b", colorado))
}
