package coordinator_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
)

func TestARegionThatLosesCoverageIsNamedWithNoTrafficUntilItRecovers(t *testing.T) {
	t.Parallel()
	fleet := filepath.Join(t.TempDir(), "fleet.csv")
	require.NoError(t, os.WriteFile(fleet, []byte("id,metro,lat,lon\nden-1,Denver,39.74,-104.99\nmtj-1,Montrose,38.48,-107.88\n"+
		"slc-1,Salt Lake City,40.76,-111.89\nabq-1,Albuquerque,35.08,-106.65\ncpr-1,Casper,42.87,-106.31\nict-1,Wichita,37.69,-97.34\n"), 0o600))
	lab := labtest.Start(t, sandbox.Config{
		Coordinators: 1, Fleet: fleet, Verifiers: []string{"*"}, Tenants: []string{sandbox.Tenant, "other"},
		Faults: map[scenario.Action]scenario.Role{scenario.BlockProbes: scenario.Verifier},
	})
	const front = `{"type":"Polygon","coordinates":[[[-109,37.5],[-103,37.5],[-103,41],[-109,41],[-109,37.5]]]}`
	_, err := lab.As(lab.APIKeys["other"]).PutRegion(t.Context(), "front", []byte(front), api.RegionOptions{})
	require.NoError(t, err)
	names := func(losses []api.Drop) (names []string) {
		for _, loss := range losses {
			names = append(names, loss.Region)
		}
		return names
	}
	await := func(want ...string) (status api.Status) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			status, err = lab.Admin().Status(t.Context())
			require.NoError(c, err)
			assert.ElementsMatch(c, want, names(status.Losses))
		}, time.Minute, 100*time.Millisecond)
		return status
	}
	await()
	require.True(t, lab.Injure(scenario.BlockProbes, "den-1"))
	status := await("US-CO", "other/front")
	assert.Empty(t, append(status.Unsurrounded, status.Unanchored...), "the regions are still served")
	assert.Positive(t, status.Losses[0].After)
	printed := lab.Run(lab.Env(lab.AdminKey), "", "status").Stdout
	assert.Regexp(t, `(?s)LOST COVERAGE.*\nUS-CO +\d+% +\d+%`, printed)

	for tenant, want := range map[string][]string{sandbox.Tenant: {"US-CO"}, "other": {"US-CO", "other/front"}} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var activity struct {
				Losses []api.Drop `json:"losses"`
			}
			require.NoError(c, lab.As(lab.APIKeys[tenant]).Do(t.Context(), http.MethodGet, "/v1/console/activity", nil, &activity))
			assert.ElementsMatch(c, want, names(activity.Losses))
		}, time.Minute, 100*time.Millisecond)
	}
	require.NoError(t, lab.Heal(scenario.BlockProbes, "den-1"))
	await()
}
