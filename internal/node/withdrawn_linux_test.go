package node_test

import (
	"testing"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
)

func TestTheZonesOfAWithdrawnRegionCanBeRemoved(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		shape := c.file(`{"type":"Feature","properties":{"name":"park"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[30,0],[0,30],[0,0]]]}}`)
		uploaded := decoded[api.Region](c, "region", "upload", "gone", shape)
		c.must("region", "zones", "upload", "gone", shape)
		c.must("region", "withdraw", "gone", uploaded.Versions[0].Hash)
		c.must("region", "zones", "remove", "gone")
		c.refused(1, "unknown_region", "region", "zones", "remove", "gone")
	})
}
