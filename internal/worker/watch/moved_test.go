package watch

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/lab/world"
)

func (a attempt) asFollowUp() attempt {
	a.terms = func(terms *challenge.Terms) { terms.Context += followUpSuffix }
	return a
}

func (a attempt) from(address string) attempt {
	a.lie = func(_ int, report *wire.Report) { report.Addr = netip.MustParseAddr(address) }
	return a
}

func TestNoFlagRestsOnOneVerifier(t *testing.T) {
	for name, lie := range map[string]func(*wire.Report){
		"no delay":        func(r *wire.Report) { r.RTT = 0 },
		"a little short":  func(r *wire.Report) { r.RTT = r.RTT * 3 / 4 },
		"slow":            func(r *wire.Report) { r.RTT += 50 * time.Millisecond },
		"another address": func(r *wire.Report) { r.Addr = r.Addr.Next() },
		"no data":         func(r *wire.Report) { r.Status, r.Data = wire.NoData, true },
		"no answers":      func(r *wire.Report) { r.Status = wire.TooFewAnswers },
	} {
		for link, a := range map[string]attempt{"fibre": honest, "backbone": {access: 700 * time.Microsecond, stretch: 1.3}, "internet": internet} {
			r, withData := newRig(t), name == "no data"
			if proof := ofData(1, true); withData {
				a.terms, a.lie = proof.terms, proof.lie
			}
			for liar := range r.colorado.Verifiers {
				server, lying := fmt.Sprint("s", liar), a
				lying.lie = func(i int, report *wire.Report) {
					if report.Data = withData; i == liar {
						lie(report)
					}
				}
				if r.enrol(server); withData {
					r.setData(server, commitment(1).String())
				}
				for step, check := range []attempt{a, lying, lying.asFollowUp(), lying, lying, lying, a, a, a} {
					r.skip(interval)
					r.check(server, check)
					status, err := r.status(t.Context(), cobalt)
					require.NoError(t, err)
					s := status.Servers[liar]
					require.False(t, s.Flagged, "%s from verifier %d on %s, step %d: %s %s", name, liar, link, step, s.State, s.Cause)
				}
			}
		}
	}
}

func TestAFollowUpCountsOnlyAgainstAServer(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	require.Equal(t, api.Confirmed, r.check("a", honest.asFollowUp()))
	assert.Equal(t, "silent new", r.state("a"))
	r.check("a", internet)
	require.Equal(t, api.Rejected, r.check("a", casper.asFollowUp()))
	assert.Equal(t, "outside", r.state("a"))
}

func TestAFollowUpIsAskedWithTheServersOwnRecentChecks(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	_, err := r.tenant.ChangeServer(t.Context(), "a", api.ServerChange{ExpectAddress: api.Addresses{"198.51.100.1"}})
	require.NoError(t, err)
	check := func(name string, a attempt) string {
		r.check(name, a)
		return r.saved[len(r.saved)-1].ID.String()
	}
	ask := func(chain ...string) error {
		a, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "a"))
		_, _, err := r.issue(t.Context(), a, &api.AgentAsk{Tenant: cobalt, FollowUp: chain})
		return err
	}
	own, pooled, others := check("a", cheyenne), check("a", attempt{nat: true}.asFollowUp()), check("b", cheyenne)
	require.NoError(t, ask(own))
	assert.Len(t, r.discs, 6)
	assert.Empty(t, r.followedUp.ExpectAddress, "a moved server has another address")
	require.NoError(t, ask(own, pooled))
	assert.Len(t, r.discs, 12)
	assert.Equal(t, api.Addresses{"192.0.0.0/16"}, r.followedUp.ExpectAddress)

	apitest.RequireProblem(t, ask(others), api.CodeBadRequest, "of this server")
	apitest.RequireProblem(t, ask("nonsense"), api.CodeBadRequest, "of this server")
	apitest.RequireProblem(t, ask(own, own, own, own), api.CodeBadRequest, "over 3")
	r.fail(askLife + time.Second)
	apitest.RequireProblem(t, ask(own), api.CodeBadRequest, "of this server")
}

func TestOneKeyInTwoPlaces(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	r.check("a", casper)
	r.check("a", distant)
	r.check("a", honest)
	assert.Equal(t, "confirmed two_places", r.state("a"), "a copy inside does not clear the alarm")
	for range proofLasts + 1 {
		r.serve(interval)
		r.check("a", honest)
	}
	assert.Equal(t, "confirmed", r.state("a"))

	nearest := attempt{lie: func(_ int, report *wire.Report) { report.RTT = 200 * time.Microsecond }}
	r.check("b", nearest)
	r.check("b", honest)
	assert.Equal(t, "confirmed two_places", r.state("b"), "copies answered the verifiers of one check")
}

func TestDistantSitesThatAnswerFromOneAddress(t *testing.T) {
	pueblo := geo.Point{Lat: 38.25, Lon: -104.61}
	there := attempt{at: &pueblo, access: 3 * time.Millisecond}
	for name, c := range map[string]struct {
		denver, pueblo attempt
		expected       api.Addresses
		want           []string
	}{
		"each with its own":         {honest, there.from("192.0.2.2"), nil, []string{"confirmed", "unprovable fits_site"}},
		"neither proven":            {internet, there, nil, []string{"unconfirmed shared_address", "unconfirmed shared_address"}},
		"one proven":                {honest, there, nil, []string{"confirmed", "unconfirmed shared_address"}},
		"one moved to the other":    {honest, honest, nil, []string{"confirmed", "confirmed shared_address"}},
		"moved, with its own":       {honest, honest.from("192.0.2.2"), nil, []string{"confirmed", "confirmed not_at_site"}},
		"in one IPv6 subnet":        {honest.from("2001:db8::1"), there.from("2001:db8::2"), nil, []string{"confirmed", "unconfirmed shared_address"}},
		"as their tenant expects":   {internet, there, api.Addresses{"192.0.2.1"}, []string{"unprovable fits_site", "unprovable fits_site"}},
		"by the word of a verifier": {honest, attempt{at: &pueblo, access: there.access, lost: slices.Repeat([]api.Discard{api.DiscardDown}, 5)}, nil, []string{"confirmed", "unprovable service_outage"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("denver", "pueblo")
			_, err := r.tenant.ChangeServer(t.Context(), "pueblo", api.ServerChange{Position: (*api.Point)(&pueblo), ExpectAddress: c.expected})
			require.NoError(t, err)
			_, err = r.tenant.ChangeServer(t.Context(), "denver", api.ServerChange{ExpectAddress: c.expected})
			require.NoError(t, err)
			r.check("denver", c.denver)
			r.check("pueblo", c.pueblo)
			assert.Equal(t, c.want, []string{r.state("denver"), r.state("pueblo")})
		})
	}
}

func TestAServerMovedBehindASitesAddressDoesNotGetTheSiteFlagged(t *testing.T) {
	pueblo := geo.Point{Lat: 38.25, Lon: -104.61}
	r := newRig(t)
	r.enrol("stray")
	r.check("stray", honest.from("192.0.2.2"))
	for i := range state.StrayShare + 1 {
		name := fmt.Sprint("s", i)
		r.enrol(name)
		_, err := r.tenant.ChangeServer(t.Context(), name, api.ServerChange{Position: (*api.Point)(&pueblo)})
		require.NoError(t, err)
		r.check(name, attempt{at: &pueblo, access: 3 * time.Millisecond})
	}
	r.check("stray", attempt{at: &pueblo, access: 3 * time.Millisecond})
	assert.Equal(t, "confirmed shared_address", r.state("stray"))
	assert.Equal(t, "unprovable fits_site", r.state("s0"))
}

func TestAServerWithoutItsDataIsFlagged(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.setData("a", commitment(1).String())
	lacking, slow := ofData(1, true), ofData(1, true)
	lacking.lie = func(_ int, report *wire.Report) { report.Status, report.Data = wire.NoData, true }
	slow.access, slow.stretch = internet.access, internet.stretch
	r.check("a", lacking)
	assert.Equal(t, "unprovable rechecking", r.state("a"))
	r.check("a", lacking)
	assert.Equal(t, "unconfirmed data_not_proven", r.state("a"))
	r.check("a", slow)
	assert.Equal(t, "unprovable fits_site", r.state("a"))
}

func TestOneProcessThatAnswersAsAllOfCobaltsServers(t *testing.T) {
	var all []state.Sample
	for _, site := range world.Sites() {
		for range site.Servers {
			s := state.New(state.Terms{Position: api.Point(site.Position), IntervalMs: 300_000}, 1)
			s.Site = state.Site{Address: netip.MustParseAddr("192.0.2.1"), AddressMs: 1, AddressConfirmed: len(all)%7 > 0}
			all = append(all, s.Sample(&state.Outages{}, 2))
		}
	}
	assert.Len(t, state.Sharing(all), 9000)
}
