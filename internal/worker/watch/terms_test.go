package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/worker/watch/state"
)

// asked returns the terms that a server would get now, for a check that may end later.
func (r *rig) asked(name string) func(*challenge.Terms) {
	s := serversOf(r.Catalog.Snapshot(), cobalt)[name]
	key, err := sig.ParsePublicKey(s.Key)
	require.NoError(r.t, err)
	entry, _ := catalog.RegionFor(r.Catalog.Snapshot(), cobalt, s.Region)
	shape, err := r.Catalog.Shape(r.t.Context(), cobalt, entry.Current())
	require.NoError(r.t, err)
	return func(terms *challenge.Terms) {
		terms.Context, terms.SubjectKey, terms.Region, terms.RegionHash = s.context(), key, s.Region, shape.Region.Hash()
		if data, err := dataproof.Parse(s.Data); err == nil {
			terms.Data = &data
		}
	}
}

// draw gives the tenant its own version of Colorado, which is so many degrees wider. With 0 it withdraws all of its own.
func (r *rig) draw(wider int) (hash string) {
	id := catalog.RegionID(cobalt, denver.Region)
	for own, ok := catalog.Regions.Get(r.Catalog.Snapshot(), id); ok && wider == 0; own, ok = catalog.Regions.Get(r.Catalog.Snapshot(), id) {
		require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
			_, err := catalog.WithdrawRegion(tx, id, own.Current(), instant(r.NowMs()))
			return err
		}))
	}
	if wider == 0 {
		return catalog.ShapeID(r.colorado.Region.Hash())
	}
	shape, err := region.Parse(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[-109,37],[%d,37],[%[1]d,41],[-109,41],[-109,37]]]}`, wider-102), region.Options{})
	require.NoError(r.t, err)
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error { return catalog.PutRegion(tx, id, shape, instant(r.NowMs())) }))
	return catalog.ShapeID(shape.Hash())
}

func TestAProofOfAnotherCommitmentConfirmsNothing(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	for range 6 {
		r.change("a", api.ServerChange{Data: commitment(2).String(), Labels: []string{}})
		own := attempt{terms: r.asked("a")}
		require.Equal(t, api.Confirmed, r.check("a", own))
		r.change("a", api.ServerChange{Data: commitment(1).String(), Labels: []string{"acme"}})
		require.Equal(t, api.Confirmed, r.check("a", own))
		r.serve(interval / 2)
	}
	statement := r.stated("acme", fromMs)
	assert.NotContains(t, statement.StateMs, api.StateConfirmed)
	assert.Zero(t, statement.Servers[0].Confirmed)
	assert.Equal(t, []api.Edit{
		{Server: "a", Number: 1, At: instant(fromMs + 30_000), Changed: []string{"data", "labels"}},
		{Server: "a", Number: 1, At: instant(fromMs + 30_000), Changed: []string{api.EditReturn}},
	}, statement.Edits[:2], "the edit in the gap is listed")
}

func TestEachCommitmentHasItsOwnRow(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.setData("a", commitment(1).String())
	for range 24 {
		r.serve(interval / 2)
		r.check("a", r.slot(0))
	}
	r.setData("a", commitment(2).String())
	r.serve(interval / 2)
	rows := r.stated("", fromMs).Servers
	require.Len(t, rows, 2)
	assert.Equal(t, []int{2, 100}, []int{rows[0].Sampling.UnnoticedPercent, rows[1].Sampling.UnnoticedPercent})
}

func TestAnIntervalThatIsTakenBackKeepsNoServerConfirmed(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 86400})
	r.check("a", honest)
	r.change("a", api.ServerChange{IntervalSeconds: 20})
	r.serve(45 * time.Second)
	for range 2 { // Doing it again brings back no confirmation, and puts off no flag.
		r.change("a", api.ServerChange{IntervalSeconds: 86400})
		assert.Equal(t, "silent new", r.state("a"))
		r.change("a", api.ServerChange{IntervalSeconds: 20})
		r.serve(20 * time.Second)
	}
	assert.Equal(t, "silent stopped", r.state("a"))
	assert.EqualValues(t, 40_000, r.stated("", fromMs).StateMs[api.StateConfirmed])
}

func TestAConfirmationEndsWithItsBorder(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("moved", "home")
	r.check("moved", casper)
	r.serve(proofLasts * interval / 2)
	r.draw(5)
	wide := attempt{terms: r.asked("moved")}
	r.check("moved", wide)
	r.check("home", attempt{terms: r.asked("home")})
	r.serve(10 * time.Second)
	require.Equal(t, []string{"confirmed two_places", "confirmed"}, []string{r.state("moved"), r.state("home")})
	r.draw(0)
	r.check("moved", wide)
	r.serve(10 * time.Second)
	assert.Equal(t, []string{"unconfirmed two_places", "silent new"}, []string{r.state("moved"), r.state("home")})
	assert.EqualValues(t, 20_000, r.stated("", fromMs).StateMs[api.StateConfirmed])
}

func TestAStatementListsTheBorderOfAConfirmationFromTheDayBefore(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 86400})
	hash := r.draw(5)
	r.check("a", attempt{terms: r.asked("a")})
	r.skip(30 * time.Hour)
	borders := r.stated("", fromMs+dayMs).Borders
	require.Len(t, borders, 1)
	assert.Equal(t, []any{hash, instant(fromMs), instant(fromMs)}, []any{borders[0].Hash, borders[0].From, borders[0].To})
}

func TestAVerdictThatIsSavedAfterAnEditStillCountsAgainstTheName(t *testing.T) {
	for name, edit := range edits {
		for _, a := range []attempt{casper, cheyenne, {nat: true}} {
			r := newRig(t)
			r.enrol("a")
			a.terms = r.asked("a")
			edit(r)
			r.check("a", a)
			assert.Equal(t, []string{"a"}, r.flags(), name)
		}
	}
}

func TestAnEditDoesNotCutFollowUpsShort(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", hiding)
	edits["a metre away"](r)
	_, err := r.followUp(t.Context(), r.edited(), &api.AgentAsk{Tenant: cobalt, FollowUp: []string{r.saved[0].ID.String()}})
	require.NoError(t, err)
	assert.Equal(t, r.edited().context()+followUpSuffix, r.followedUp.Context)
}

func TestCoordinatorsAgreeOnAVerdictThatOvertookAnEdit(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	moved := r.edited().Server
	moved.Position.Lat += 1e-4
	r.slowly(func(c *change) { _, _ = c.put(moved) }, func() {
		r.check("a", casper)
		require.Equal(t, "outside", r.state("a"))
	})
	assert.Equal(t, "outside", r.state("a"))
}

func TestACoordinatorDropsAnEditThatARestoreHasLost(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	r.check("a", casper)
	r.restore(func() {
		edits["a metre away"](r)
		require.Equal(t, "outside", r.state("a"))
	})
	r.serve(5 * time.Second)
	edits["a metre away"](r)
	r.change("b", api.ServerChange{Site: "Hall 2"})
	assert.Equal(t, "outside", r.state("a"))
}

func TestCoordinatorsAgreeOnAnOutageThatIsRecordedLate(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.setData("a", commitment(1).String())
	r.serve(interval)
	r.check("a", r.slot(0))
	r.serve(interval / 2)
	r.fail(9 * time.Second)
	r.check("a", r.slot(4))
	r.flags()
	r.uncovered = true
	r.serve(5 * time.Second)
	r.flags()
	assert.Equal(t, 2, r.stated("", fromMs).Servers[0].Sampling.Slow, "the first has no witnesses")
	assert.Zero(t, r.storedMemories()[r.edited().Stamp].Score.Points)
}

func TestNoEditClearsASharedAddress(t *testing.T) {
	at := geo.Point{Lat: 38.25, Lon: -104.61}
	for name, edit := range edits {
		r := newRig(t)
		r.enrol("a", "b")
		r.change("b", api.ServerChange{Position: (*api.Point)(&at)})
		r.check("a", internet)
		r.check("b", attempt{at: &at, access: 3 * time.Millisecond})
		require.Equal(t, []string{"a", "b"}, r.flags())
		edit(r)
		assert.Equal(t, []string{"a", "b"}, r.flags(), name)

		r.remove("a")
		r.check("b", attempt{at: &at, access: 3 * time.Millisecond})
		assert.Empty(t, r.flags(), "its next check shows that it has the address to itself")
	}
}

func TestALongerIntervalBringsBackNoFlagThatHasLapsed(t *testing.T) {
	for name, c := range map[string]struct{ first, then attempt }{
		"two places": {casper, honest}, "elsewhere": {cheyenne, internet}, "addresses": {attempt{nat: true}, internet},
	} {
		r := newRig(t)
		r.enrol("a")
		r.check("a", c.first)
		r.rounds(proofLasts+3, map[string]attempt{"a": c.then}, 0)
		require.Empty(t, r.flags(), name)
		r.change("a", api.ServerChange{IntervalSeconds: 3600})
		r.rounds(1, map[string]attempt{"a": c.then}, 0)
		assert.Empty(t, r.flags(), name)
	}
}

func TestOutagesInARowFlagNoAgentThatCanHaveSleptBetweenThem(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", honest)
	flap := func(times int) {
		for range times {
			r.fail(interval)
			r.serve(interval * 3 / 4)
		}
	}
	flap(6)
	assert.Empty(t, r.stated("", fromMs).Incidents)
	flap(10)
	assert.Equal(t, "silent stopped", r.state("a"), "they do not hide a stopped one for ever")
}

func TestVagueRejectionsUnderManyBordersDoNotPushOutASharpOne(t *testing.T) {
	for _, wait := range []time.Duration{0, state.Patience * interval} { // It is kept anyway while a statement counts it.
		r := rejectedInCasper(newRig(t))
		r.serve(wait)
		for wider := range 2 * state.MostRejections {
			r.serve(5 * time.Second)
			r.draw(1 + wider)
			require.Equal(t, api.Rejected, r.check("a", attempt{at: casper.at, access: 1200 * time.Microsecond, terms: r.asked("a")}))
		}
		assert.Equal(t, "outside", r.delayUnder(42))
	}
}

func TestARemovalOfTheRegionThatWasNotDatedBlamesNoServer(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	for range 5 {
		r.check("a", honest)
		r.serve(interval)
	}
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		_, err := catalog.WithdrawRegion(tx, catalog.RegionID("", denver.Region), catalog.ShapeID(r.colorado.Region.Hash()), time.Time{})
		return err
	}))
	statement := r.stated("", fromMs)
	assert.Empty(t, statement.Incidents)
	assert.Equal(t, 5, statement.Servers[0].Checks)
	assert.Zero(t, statement.StateMs[api.StateConfirmed], "any confirmation may have outlasted the border")
}
