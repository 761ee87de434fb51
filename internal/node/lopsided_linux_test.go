package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/verifier/stamp/stamptest"
)

// Of the German verifiers, v1 and v2 are inside the lopsided region, and v3 to v5 far to its north. Without v1 it is
// still surrounded and anchored, but every proof would rest on v2. The Austrian ones, from v6 on, are inside too.
const lopsided = `{"type":"Polygon","coordinates":[[[5,46.5],[15,46.5],[15,52.5],[5,52.5],[5,46.5]]]}`

var (
	german   = []api.Point{{Lat: 49.6, Lon: 10}, {Lat: 49.4, Lon: 10}, {Lat: 54, Lon: 10}, {Lat: 53.5, Lon: 12}, {Lat: 53.5, Lon: 8}}
	austrian = []api.Point{{Lat: 49.5, Lon: 10.2}, {Lat: 49.5, Lon: 9.8}, {Lat: 49.35, Lon: 9.9}}
)

func startLopsided(t *testing.T, abroad ...api.Point) *cluster {
	t.Helper()
	if simtest.Current() == nil {
		t.Skip("its links need their distances")
	}
	stamptest.FollowFakeTime()
	c := &cluster{t: t, subnet: newSubnet(), stops: map[string]func(){}}
	plan := c.plan(1, 1, 0)
	add := func(country string, places []api.Point) {
		for _, at := range places {
			name := fmt.Sprint("v", len(plan.Nodes)-1)
			plan.Nodes = append(plan.Nodes, api.NodeSpec{
				Name: name, Role: "verifier", Address: c.host() + ":17402", Metro: name, Position: at, ErrorKm: 1, Country: country,
			})
		}
	}
	add("DE", german)
	add("AT", abroad)
	var err error
	c.Installation, err = install.Init(t.TempDir(), plan)
	require.NoError(t, err)
	t.Cleanup(c.stopAll)
	for _, spec := range plan.Nodes {
		c.shape(spec.Name, simtest.Link{Delay: 3 * time.Millisecond})
		c.run(spec.Name)
	}
	c.awaitHealth()
	c.must("tenants", "add", tenant)
	return c
}

func TestNoDrainLeavesAHeldTenantsRegionConfirmingNobody(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := startLopsided(t, austrian...)
		c.must("region", "upload", "R", c.file(lopsided), "--centre", "49.5,10")
		c.await("status", "v1")
		c.must("tenants", "set", tenant, "--countries", "DE")
		c.refused(3, "R for tenants held to DE would go from", "verifiers", "drain", "v1")
	})
}

func TestSharedRegionsDoNotHideATenantsOwnFromADrain(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := startLopsided(t)
		for i := range 32 {
			c.await("region", "upload", fmt.Sprint("S", i), c.file(`{"type":"Polygon","coordinates":[[[0,40],[1,40],[1,41],[0,41],[0,40]]]}`))
		}
		c.await("region", "upload", "R", c.file(lopsided), "--centre", "49.5,10", "--tenant", tenant)
		c.refused(3, "to 0% of its area", "verifiers", "drain", "v1")
	})
}

func TestNoDrainInAnOutageLeavesARegionConfirmingNobody(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := startLopsided(t)
		c.must("region", "upload", "R", c.file(lopsided), "--centre", "49.5,10")
		c.stop("v4")
		time.Sleep(5 * time.Second)
		c.refused(3, "with v4 back in service, R would go from", "verifiers", "drain", "v1")
	})
}
