package run

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/cluster"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

func planOf(tb testing.TB, name string) *Plan {
	tb.Helper()
	s, err := scenario.Load(name)
	require.NoError(tb, err)
	plan, err := NewPlan(s, 1, 1)
	require.NoError(tb, err)
	return plan
}

func TestPlaceDealsOutWhatIsNotAskedFor(t *testing.T) {
	plan := planOf(t, "hot-five")
	list := "\ufeffcore coordinator,replica # all six\r\n\r\nlab load\r\nbig verifier den-*\r\nv1 verifier\r\nv2 verifier load"
	require.NoError(t, plan.Place(list, 7000))
	assert.Equal(t, []Host{{"lab", true}, {"core", false}, {"big", false}, {"v1", false}, {"v2", true}}, plan.Hosts)
	nodesOn, addresses := map[string]int{}, map[string]bool{}
	for _, n := range plan.Layout {
		nodesOn[n.Host]++
		addresses[n.Address()] = true
	}
	assert.Equal(t, map[string]int{"core": 6, "big": 1, "v1": 2, "v2": 2}, nodesOn)
	assert.Len(t, addresses, len(plan.Layout))
	assert.True(t, addresses["big:7001"])
}

func TestVerifiersArePlacedByAreaAndWork(t *testing.T) {
	plan := planOf(t, "planned")
	require.NoError(t, plan.Place("core load,coordinator,replica\na verifier\nb verifier\nc verifier\nd verifier\ne verifier", 7000))
	rates, err := load.Work(plan.Scenario, plan.Verifiers)
	require.NoError(t, err)
	work, total, inColumbus := map[string]float64{}, 0.0, map[string]bool{}
	for i, n := range plan.Layout.Of(scenario.Verifier) {
		work[n.Host], total = work[n.Host]+rates[i], total+rates[i]
		if strings.HasPrefix(n.Name, "cmh-") {
			inColumbus[n.Host] = true
		}
	}
	assert.LessOrEqual(t, len(inColumbus), 3)
	for host, rate := range work {
		assert.InEpsilon(t, total/5, rate, 0.35, host)
	}
}

func TestWorkIsForeseenAsCoordinatorsPick(t *testing.T) {
	plan := planOf(t, "planned")
	plan.Scenario.Load = plan.Scenario.Load[:1]
	stream := &plan.Scenario.Load[0]
	stream.Regions = map[string]float64{"US-OH": 1}
	working := func(fleet []world.Verifier) map[string]float64 {
		cores, err := load.Work(plan.Scenario, fleet)
		require.NoError(t, err)
		byID := map[string]float64{}
		for i, v := range fleet {
			if cores[i] > 0 {
				byID[v.ID] = cores[i]
			}
		}
		return byID
	}
	backwards := slices.Clone(plan.Verifiers)
	slices.Reverse(backwards)
	hinted := working(plan.Verifiers)
	assert.Equal(t, hinted, working(backwards))
	stream.Hint = 0
	assert.Less(t, len(working(plan.Verifiers)), len(hinted)/2, "checks with no hint share a few verifiers")
}

func TestPlaceRefusesWithTheCause(t *testing.T) {
	const all = "a load verifier coordinator replica"
	for _, test := range []struct{ scenario, list, cause string }{
		{"smoke", "a verifier coordinator replica", "no host has the role load"},
		{"smoke", "a load verifier coordinator", "no host takes the replica"},
		{"smoke", all + "\nb replica\nc replica\nd replica", "no replica is left for d"},
		{"smoke", all + "\na load", "line 2: a is listed twice"},
		{"smoke", all + "\n../b load", "line 2: \"../b\" is not"},
		{"smoke", all + "\nb ledger", "line 2: after the host come its roles"},
		{"smoke", all + "\nb verifier phl-1", `"phl-1" names no node`},
		{"smoke", "\xff\xfea\x00", "UTF-8"},
		{"failover", all, "must then have a to itself"},
	} {
		assert.ErrorContains(t, planOf(t, test.scenario).Place(test.list, cluster.DefaultPort), test.cause)
	}
	assert.ErrorContains(t, planOf(t, "kickoff").Place(all, 15000), "16383")
}

func TestEachOf400HostsGetsOnlyItsOwnSecrets(t *testing.T) {
	list := []string{"lab load", "c coordinator", "r replica"}
	for i := range 400 {
		list = append(list, fmt.Sprintf("v%d verifier", i))
	}
	dir := t.TempDir()
	require.NoError(t, Split(t.Context(), labtest.Program(t, "regioncheck"), planOf(t, "kickoff"), strings.Join(list, "\n"), cluster.DefaultPort, dir))
	for host, credentials := range map[string]int{"lab": 0, "c": 3, "r": 3, "v399": 0} {
		path := filepath.Join(dir, host+".json")
		part, err := ReadPart(path)
		require.NoError(t, err)
		assert.Len(t, part.Install.Credentials, credentials)
		assert.Equal(t, host == "lab", part.Leads())
		assert.Equal(t, host == "lab", part.Install.AdminKey != "")
		info, err := os.Stat(path)
		require.NoError(t, err)
		assert.Equal(t, os.FileMode(0o600), info.Mode())
	}
}

func FuzzPlace(f *testing.F) {
	f.Add("a load\nb coordinator,replica verifier den-*\nc verifier")
	f.Fuzz(func(t *testing.T, list string) {
		if plan := planOf(t, "hot-five"); plan.Place(list, cluster.DefaultPort) == nil {
			assert.True(t, plan.Hosts[0].Load)
			for _, n := range plan.Layout {
				assert.Regexp(t, hostName, n.Host)
			}
		}
	})
}
