package watch

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/worker/watch/state"
)

const (
	patience, proofLasts   = state.Patience, state.ProofLasts
	flagPoints, slowPoints = state.FlagPoints, state.SlowPoints
	leastPeers             = state.LeastPeers
)

var (
	honest     = attempt{}
	internet   = attempt{access: 3 * time.Millisecond, stretch: 2.5}
	distant    = attempt{access: 40 * time.Millisecond}
	cheyenne   = attempt{at: &recordtest.Cheyenne}
	casper     = attempt{at: &recordtest.Casper}
	firewalled = attempt{lost: slices.Repeat([]api.Discard{api.DiscardMissing}, 6)}
	letDown    = attempt{lost: []api.Discard{api.DiscardDown, api.DiscardPaused, api.DiscardMissing, api.DiscardMissing}}
)

func TestTheStateAfterSomeChecks(t *testing.T) {
	for name, c := range map[string]struct {
		checks []attempt
		want   string
	}{
		"none yet":       {nil, "silent new"},
		"honest":         {[]attempt{honest}, "confirmed"},
		"on a slow link": {[]attempt{internet, internet, internet}, "unprovable fits_site"},
		"behind a NAT":   {[]attempt{{nat: true}, internet}, "unconfirmed address_mismatch"},
		"behind a NAT that is expected": {[]attempt{{nat: true}, {nat: true, terms: func(c *challenge.Terms) {
			c.Expect = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/30")}
		}}}, "confirmed"},
		"confirmed with a waiver":       {[]attempt{{terms: func(c *challenge.Terms) { c.Policy.Waive = []api.Waiver{api.WaiveAnchor} }}}, "silent new"},
		"rejected":                      {[]attempt{honest, casper}, "outside"},
		"rejected, then withholding":    {[]attempt{casper, firewalled, internet}, "outside"},
		"moved back":                    {[]attempt{casper, honest}, "confirmed two_places"},
		"just over the border":          {[]attempt{honest, cheyenne}, "unconfirmed not_at_site"},
		"over the border, then slow":    {[]attempt{cheyenne, internet, internet}, "unconfirmed not_at_site"},
		"far away, twice":               {[]attempt{distant, distant}, "unprovable rechecking"},
		"far away":                      {[]attempt{distant, distant, distant}, "unconfirmed too_far"},
		"two bad checks":                {[]attempt{honest, distant, distant}, "confirmed"},
		"bad checks, but never running": {[]attempt{distant, distant, internet, distant, distant}, "unprovable rechecking"},
		"slower than it was":            {[]attempt{honest, internet, internet, internet}, "unconfirmed slower_than_usual"},
		"behind a firewall":             {[]attempt{firewalled, firewalled, firewalled}, "unconfirmed verifiers_unreachable"},
		"verifiers fail":                {[]attempt{honest, letDown, letDown, letDown}, "unprovable service_outage"},
		"far away while verifiers fail": {[]attempt{distant, distant, distant, {lost: slices.Repeat(letDown.lost[:1], 6)}}, "unconfirmed too_far"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("a")
			for _, check := range c.checks {
				r.serve(interval)
				r.check("a", check)
			}
			assert.Equal(t, c.want, r.state("a"))
		})
	}
}

func TestAServerThatHidesBehindDelayStandsOutFromItsSite(t *testing.T) {
	r, names := newRig(t), []string{"a", "b", "c", "d", "e"}
	r.enrol(append(names, "hider")...)
	for range 3 {
		r.serve(interval)
		r.check("hider", hiding)
	}
	assert.Equal(t, "unprovable fits_site", r.state("hider"), "alone, it looks like a slow link")
	for _, name := range names {
		r.check(name, honest)
	}
	assert.Equal(t, "unconfirmed slower_than_usual", r.state("hider"))
}

func TestOnlyTheEnrolledKeyRegionAndContextCount(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	for _, forge := range []func(*challenge.Terms){
		func(terms *challenge.Terms) { terms.SubjectKey = r.key("b").Public() },
		func(terms *challenge.Terms) { terms.Region = "twin" },
		func(terms *challenge.Terms) { terms.Context = "" },
	} {
		require.Equal(t, api.Confirmed, r.check("a", attempt{terms: forge}))
	}
	assert.Equal(t, "silent new", r.state("a"))
	assert.Equal(t, "silent new", r.state("b"))

	r.check("a", honest)
	change := func(to api.ServerChange) string {
		_, err := r.tenant.ChangeServer(t.Context(), "a", to)
		require.NoError(t, err)
		return r.state("a")
	}
	assert.Equal(t, "confirmed", change(api.ServerChange{Site: "Hall 2"}))
	assert.Equal(t, "silent new", change(api.ServerChange{Region: "twin"}))
	assert.Equal(t, "silent new", change(api.ServerChange{Region: "US-CO"}), "an old verdict does not come back")
}

func TestSilenceIsCountedOnlyWhileTheServiceWorks(t *testing.T) {
	for name, outage := range map[string]func(*rig){
		"no coordinator or ledger": func(r *rig) { r.fail(time.Hour) },
		"no verifiers": func(r *rig) {
			r.uncovered = true
			r.serve(10 * interval)
			r.uncovered = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("alive", "dead", "dying", "never")
			r.check("dead", honest)
			r.serve(2*interval + 5*time.Second)
			r.check("alive", honest)
			r.check("dying", honest)
			r.serve(interval)
			r.enrol("late")

			outage(r)
			for range 2 { // during it, and after it
				assert.Equal(t, "unprovable service_outage", r.state("alive"))
				assert.Equal(t, "unprovable service_outage", r.state("late"))
				assert.Equal(t, "silent stopped", r.state("dead"))
				assert.Equal(t, "silent never_checked", r.state("never"))
				r.serve(interval / 3)
			}
			r.check("alive", honest)
			r.serve(interval)
			assert.Equal(t, "confirmed", r.state("alive"))
			assert.Equal(t, "silent stopped", r.state("dying"))
		})
	}
}

func TestAShorterIntervalWaitsForTheAgentToLearnOfIt(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", honest)
	_, err := r.tenant.ChangeServer(t.Context(), "a", api.ServerChange{IntervalSeconds: 20})
	require.NoError(t, err)
	r.serve(interval)
	assert.Equal(t, "unprovable fits_site", r.state("a"), "it is not flagged, but its confirmation is over two intervals old")
	r.check("a", honest)
	r.serve(45 * time.Second)
	assert.Equal(t, "silent stopped", r.state("a"))
}

func TestTheAgentHasTimeToLearnOfEachShorterIntervalThatFollowsACheck(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 7200})
	r.change("a", api.ServerChange{IntervalSeconds: 3600})
	r.check("a", honest)
	r.serve(5 * time.Minute)
	r.change("a", api.ServerChange{IntervalSeconds: 20})
	r.serve(time.Minute)
	assert.Equal(t, "unprovable fits_site", r.state("a"))
	r.change("a", api.ServerChange{IntervalSeconds: 3600})
	r.change("a", api.ServerChange{IntervalSeconds: 20})
	r.serve(25 * time.Second)
	assert.Equal(t, "silent stopped", r.state("a"), "more edits give it no more time")
}

func TestANewCoordinatorReadsOnlyFromTheCheckpoint(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	r.check("a", casper)
	r.check("b", honest)
	for range storeAfter {
		r.save(r.saved[1])
	}
	require.NoError(t, r.followAll(t.Context()))
	r.check("b", cheyenne)
	r.reads = 0
	assert.Equal(t, "outside", r.state("a"))
	assert.Equal(t, "unconfirmed not_at_site", r.state("b"))
	assert.Less(t, r.reads, 10)

	r.saved = r.saved[:len(r.saved)-1] // The ledger is restored from a backup.
	assert.Equal(t, "confirmed", r.state("b"))
}

func TestStatusAndMetricsAreTheTenantsOwn(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	_, err := r.tenant.ChangeServer(t.Context(), "b", api.ServerChange{Site: `Hall "2"`})
	require.NoError(t, err)
	r.check("a", honest)
	r.check("b", casper)

	status, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{Flagged: true})
	require.NoError(t, err)
	assert.Equal(t, api.Tally{Flagged: 1, States: map[api.ServerState]int{
		api.StateConfirmed: 1, api.StateOutside: 1, api.StateUnconfirmed: 0, api.StateUnprovable: 0, api.StateSilent: 0,
	}}, status.Tally)
	assert.Len(t, status.Sites, 2)
	require.Len(t, status.Servers, 1)
	assert.Equal(t, "b", status.Servers[0].Name)

	var metrics []byte
	require.NoError(t, r.tenant.Do(t.Context(), http.MethodGet, "/v1/fleet/metrics", nil, &metrics))
	assert.Contains(t, string(metrics), `regioncheck_fleet_servers{region="US-CO",site="Hall \"2\"",state="outside",tenant="cobalt"} 1`)
	assert.Contains(t, string(metrics), `regioncheck_fleet_service_outage{region="US-CO",tenant="cobalt"} 0`)

	status, err = r.other.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Empty(t, status.Servers)
	_, err = r.stranger.FleetStatus(t.Context(), api.FleetQuery{})
	apitest.RequireProblem(t, err, api.CodeUnauthorized, "")
	_, err = r.tenant.FleetStatus(t.Context(), api.FleetQuery{Site: "Denvre"})
	apitest.RequireProblem(t, err, api.CodeNotFound, "no site")
	_, err = r.tenant.FleetStatus(t.Context(), api.FleetQuery{State: "fine"})
	apitest.RequireProblem(t, err, api.CodeBadRequest, "not one of")
}

func BenchmarkStatusOf9000(b *testing.B) {
	r, names := newRig(b), make([]string, 9000)
	for i := range names {
		names[i] = fmt.Sprint("server-", i)
	}
	r.enrol(names...)
	for _, name := range names {
		r.check(name, honest)
	}
	for b.Loop() {
		_, err := r.tenant.FleetStatus(b.Context(), api.FleetQuery{})
		require.NoError(b, err)
	}
}
