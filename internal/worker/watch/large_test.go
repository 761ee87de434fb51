package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/base/apitest"
)

func TestPagesHaveEachServerOnce(t *testing.T) {
	r := newRig(t)
	list := listOf(20, 0)
	for i := range list {
		list[i].Site, list[i].Region = fmt.Sprint("Hall ", i%3), []string{"US-CO", "twin"}[i%2]
	}
	_, err := r.tenant.Enrol(t.Context(), list)
	require.NoError(t, err)
	whole, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	require.Len(t, whole.Servers, 20)

	r.largeFleet = 19
	for _, limit := range []int{1, 3, 20} {
		var all []api.ServerStatus
		for query := (api.FleetQuery{Limit: limit}); len(all) == 0 || query.After != ""; {
			page, err := r.tenant.FleetStatus(t.Context(), query)
			require.NoError(t, err)
			require.Len(t, page.Servers, min(limit, 20-len(all)))
			require.Equal(t, whole.Sites, page.Sites)
			all, query.After = append(all, page.Servers...), page.Next
		}
		assert.Equal(t, whole.Servers, all)
	}
	_, err = r.tenant.FleetStatusPage(t.Context(), api.FleetQuery{})
	apitest.RequireProblem(t, err, api.CodeTooLarge, "read pages")
	joined, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Equal(t, whole, joined)
	for query, want := range map[api.FleetQuery]string{{Limit: -1}: "limit is", {Limit: api.LargeFleet + 1}: "limit is", {After: "s7"}: "after must"} {
		_, err = r.tenant.FleetStatus(t.Context(), query)
		apitest.RequireProblem(t, err, api.CodeBadRequest, want)
	}
}

func TestALargeFleetsStatusIsRecentAndSaysHowRecent(t *testing.T) {
	r := newRig(t)
	r.largeFleet = 2
	r.enrol("a", "b", "c", "d")
	first, err := r.status(t.Context(), cobalt)
	require.NoError(t, err)
	r.check("a", casper)
	r.remove("d")
	r.serve(censusLate / 2)
	soon, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{})
	require.NoError(t, err)
	assert.Equal(t, first.At, soon.At)
	assert.Equal(t, first.Servers[:3], soon.Servers, "it names none that may have been erased")
	r.serve(censusLate)
	assert.Equal(t, "outside", r.state("a"))
}

func TestAnOldCensusChangesNoStatement(t *testing.T) {
	r := newRig(t)
	r.largeFleet = 2
	fromMs := r.NowMs()
	r.enrol("kept", "edited", "removed", "returned")
	taken, err := r.censusOf(t.Context(), cobalt)
	require.NoError(t, err)
	kept, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "kept"))
	assert.Contains(t, taken.namesOf(map[string]bool{kept.Stamp: true}), "kept")

	r.serve(interval)
	r.change("edited", api.ServerChange{IntervalSeconds: 300})
	r.remove("removed")
	r.remove("returned")
	r.enrol("returned", "added")
	r.serve(interval)
	with, err := r.statement(t.Context(), cobalt, "", fromMs, r.NowMs())
	require.NoError(t, err)
	require.Same(t, taken, r.follower(cobalt).census.Swap(nil))
	without, err := r.statement(t.Context(), cobalt, "", fromMs, r.NowMs())
	require.NoError(t, err)
	assert.Equal(t, without, with)
}

func TestAServerThatDoesNotPollHasUntilItsNextCheckToLearnOfAShorterInterval(t *testing.T) {
	r := newRig(t)
	r.largeFleet = 1
	r.enrol("polls", "sleeps")
	r.largeFleet = api.LargeFleet
	setInterval := func(seconds int) {
		r.change("polls", api.ServerChange{IntervalSeconds: seconds})
		r.change("sleeps", api.ServerChange{IntervalSeconds: seconds})
		r.serve(5 * time.Second)
	}
	setInterval(300)
	for name, noPolls := range map[string]bool{"polls": false, "sleeps": true} {
		ask := &api.AgentAsk{Tenant: cobalt, Name: name, NowMs: r.NowMs(), ReplyKey: append(make([]byte, 31), 9)}
		signature := r.key(name).Sign(agent.Signed(ask))
		ask.Signature = signature[:]
		answer, err := r.challenge(t.Context(), ask)
		require.NoError(t, err)
		assert.Equal(t, noPolls, answer.NoPolls)
		r.check(name, honest)
	}
	setInterval(86400) // No agent has been told of this one, so it earns no time.
	setInterval(30)
	r.serve(5 * time.Minute)
	assert.Equal(t, []string{"polls"}, r.flags())
	r.serve(time.Minute)
	assert.Equal(t, "silent stopped", r.state("sleeps"))
}
