package watch

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

// edited returns the server that the edits change.
func (r *rig) edited() *server { return serversOf(r.Catalog.Snapshot(), cobalt)["a"] }

// edits each change the server "a" in one way, and leave it fit for the same checks as before.
var edits = map[string]func(*rig){
	"a metre away": func(r *rig) {
		at := r.edited().Position
		r.change("a", api.ServerChange{Position: &api.Point{Lat: at.Lat + 1e-5, Lon: at.Lon}})
	},
	"another site and back": func(r *rig) {
		r.change("a", api.ServerChange{Position: &api.Point{Lat: 38.25, Lon: -104.61}})
		r.change("a", api.ServerChange{Position: &denver.Position})
	},
	"another region and back": func(r *rig) {
		r.change("a", api.ServerChange{Region: "twin"})
		r.change("a", api.ServerChange{Region: denver.Region})
	},
	"a new key": func(r *rig) {
		r.keys["a"] = recordtest.NewSigner(r.t)
		r.change("a", api.ServerChange{Key: r.key("a").Public().String()})
	},
	"another interval and back": func(r *rig) {
		r.change("a", api.ServerChange{IntervalSeconds: 62})
		r.change("a", api.ServerChange{IntervalSeconds: 60})
	},
	"another kind of proof and back": func(r *rig) {
		if data := r.edited().Data; data != "" {
			r.setData("a", api.NoData)
			r.setData("a", data)
		} else {
			r.setData("a", commitment(1).String())
			r.setData("a", api.NoData)
		}
	},
	"removed and enrolled again": func(r *rig) {
		was := r.edited().Server
		r.remove("a")
		require.NoError(r.t, r.storeNow(r.t.Context(), cobalt)) // A new coordinator then starts between the two edits.
		_, err := r.tenant.Enrol(r.t.Context(), []api.Server{was})
		require.NoError(r.t, err)
	},
}

// slot is a check of the first commitment, with so many slow answers at each verifier.
func (r *rig) slot(slow uint8) attempt {
	return attempt{
		terms: func(terms *challenge.Terms) { terms.Data, terms.Slot, terms.IssuedMs = commitment(1), true, r.NowMs() },
		lie: func(_ int, report *wire.Report) {
			report.Data, report.Limit, report.Slow = true, 2*time.Millisecond, slow
		},
	}
}

func TestNoEditClearsOrPreventsAFlag(t *testing.T) {
	always := func(a attempt) func(*rig, int) { return func(r *rig, _ int) { r.check("a", a) } }
	for fault, c := range map[string]struct {
		data   bool
		rounds int
		check  func(r *rig, round int)
	}{
		"outside":         {false, 1, always(casper)},
		"not at its site": {false, 1, always(cheyenne)},
		"another address": {false, 1, always(attempt{nat: true})},
		"too far":         {false, 3, always(distant)},
		"no reports":      {false, 3, always(firewalled)},
		"never checked":   {false, 5, func(*rig, int) {}},
		"no data":         {true, 2, always(ofData(1, false))},
		"slow slots":      {true, 19, func(r *rig, _ int) { r.check("a", r.slot(4)) }},
		"unlucky slots withheld": {true, 80, func(r *rig, round int) {
			if round%2 == 0 {
				r.check("a", r.slot(0))
			}
		}},
	} {
		for name, edit := range edits {
			t.Run(fault+", "+name, func(t *testing.T) {
				r := newRig(t)
				fromMs := r.NowMs()
				if r.enrol("a"); c.data {
					r.setData("a", commitment(1).String())
				}
				for round := range c.rounds {
					r.serve(interval / 2)
					c.check(r, round)
					edit(r)
				}
				r.serve(5 * time.Second)
				require.Equal(t, []string{"a"}, r.flags(), r.state("a"))
				assert.Equal(t, fault == "outside" || fault == "not at its site", len(r.stated("", fromMs).Incidents) > 0, "only a proof is an incident")
			})
		}
	}
}

func TestAnEditOfAnHonestServerRaisesNoFlag(t *testing.T) {
	for name, edit := range edits {
		for _, data := range []bool{false, true} {
			r, check := newRig(t), honest
			fromMs := r.NowMs()
			if r.enrol("a"); data {
				r.setData("a", commitment(1).String())
				check = r.slot(0)
			}
			for round := range 40 {
				r.serve(interval / 2)
				if r.check("a", check); round%20 == 10 {
					edit(r)
				}
			}
			assert.Empty(t, r.stated("", fromMs).Incidents, name)
			assert.Equal(t, "confirmed", r.state("a"), name)
		}
	}
}

func TestAFlagOutlivesWhatItWasAboutUnderAnotherCause(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", casper)
	edits["a metre away"](r)
	assert.Equal(t, "outside", r.state("a"))
	r.serve(5 * time.Second)
	incidents := r.stated("", fromMs).Incidents
	require.Len(t, incidents, 2)
	for _, i := range incidents {
		assert.Equal(t, i.Enrolment == r.edited().Stamp, i.Challenge == "", "cited for another enrolment, the verdict would not verify")
	}

	edits["another region and back"](r)
	r.rounds(proofLasts+1, map[string]attempt{"a": internet}, 0)
	assert.Equal(t, "outside", r.state("a"), "it has not been confirmed since it was rejected under this border")

	r.check("a", casper)
	edits["another region and back"](r)
	r.serve(proofLasts*interval + interval) // The key is no longer compared with where it was.
	r.check("a", honest)
	assert.Equal(t, "confirmed", r.state("a"))
}

func TestAShorterIntervalDoesNotMakeAProofLapseSooner(t *testing.T) {
	r, inconclusive := newRig(t), map[string]attempt{"a": internet, "b": internet}
	r.enrol("a", "b")
	r.check("a", casper)
	r.check("b", cheyenne)
	r.change("a", api.ServerChange{IntervalSeconds: 30})
	r.change("b", api.ServerChange{IntervalSeconds: 30})
	r.rounds(proofLasts-1, inconclusive, 0)
	assert.Equal(t, "outside", r.state("a"))
	assert.Equal(t, "unconfirmed not_at_site", r.state("b"))
	r.rounds(2, inconclusive, 0)
	assert.Equal(t, "outside", r.state("a"))
	assert.Equal(t, "unprovable fits_site", r.state("b"))
}

func TestALongIntervalThatIsUndoneProlongsNoLaterConfirmation(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 86400})
	r.change("a", api.ServerChange{IntervalSeconds: 60})
	r.check("a", honest)
	r.serve(3 * interval)
	assert.Equal(t, "silent stopped", r.state("a"))
}

func TestASmallMoveDoesNotEndTheComparisonWithNeighbours(t *testing.T) {
	r, all := newRig(t), map[string]attempt{"a": hiding}
	r.enrol("a")
	for i := range leastPeers {
		all[fmt.Sprint("s", i)] = honest
		r.enrol(fmt.Sprint("s", i))
	}
	r.rounds(1, all, 0)
	edits["a metre away"](r)
	r.rounds(3, all, 0)
	assert.Equal(t, "unconfirmed slower_than_usual", r.state("a"))
}

func TestAMoveThatIsUndoneKeepsTheUsualRoundTrip(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", honest)
	r.rounds(3, map[string]attempt{"a": internet}, 0)
	edits["another site and back"](r)
	r.rounds(proofLasts+2, map[string]attempt{"a": internet}, 0)
	assert.Equal(t, "unconfirmed slower_than_usual", r.state("a"))
}

func TestTheSlotsThatAnAgentSleepsThroughAfterAnEditRaiseNoAlert(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.change("a", api.ServerChange{Data: commitment(1).String(), IntervalSeconds: 7200})
	was := slotsOf(r.edited())
	r.skip(time.Duration(was.Start(was.At(r.NowMs())+1)-r.NowMs()) * time.Millisecond)
	r.check("a", r.slot(0))
	r.change("a", api.ServerChange{IntervalSeconds: 20})
	r.skip(api.ChallengeLife + time.Second)
	r.check("a", r.slot(0))
	points := func() int {
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		return r.storedMemories()[r.edited().Stamp].Score.Points
	}
	r.serve(5 * time.Second)
	assert.Zero(t, points())

	// That check told the agent of the edit.
	r.serve(25 * time.Second)
	r.check("a", r.slot(0))
	assert.Equal(t, 2*slowPoints-1, points())
}

func TestALongIntervalThatIsUndoneExcusesNoSlots(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.setData("a", commitment(1).String())
	r.check("a", r.slot(0))
	r.change("a", api.ServerChange{IntervalSeconds: 86400})
	r.change("a", api.ServerChange{IntervalSeconds: 60})
	r.serve(12 * interval)
	r.check("a", r.slot(0))
	assert.Equal(t, "unconfirmed slow_answers", r.state("a"))
}

func TestARemovedServersEvidenceStaysWithItsName(t *testing.T) {
	for _, away := range []time.Duration{time.Hour, 23 * time.Hour, 25 * time.Hour, 100 * time.Hour} {
		r := newRig(t)
		r.enrol("a", "b", "far", "honest")
		r.check("a", casper)
		r.check("b", cheyenne)
		r.rounds(3, map[string]attempt{"a": internet, "b": internet, "far": distant, "honest": honest}, 0)
		for _, name := range []string{"a", "b", "far", "honest"} {
			r.remove(name)
			r.serve(5 * time.Second)
		}
		r.skip(away)
		r.enrol("other")
		r.serve(interval)
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		assert.Equal(t, away < 24*time.Hour, r.follower(cobalt).Memories.Len() == 5, "a memory without evidence is kept for a day")
		r.remove("other")
		r.enrol("a", "b", "far", "honest")
		assert.Equal(t, []string{"outside", "unconfirmed too_far", "silent new"}, []string{r.state("a"), r.state("far"), r.state("honest")}, away)

		r.rounds(proofLasts-4, map[string]attempt{"a": internet, "b": internet}, 0)
		assert.Equal(t, []string{"outside", "unconfirmed not_at_site"}, []string{r.state("a"), r.state("b")}, "no proof lapses while it is away")
		r.rounds(2, map[string]attempt{"a": internet, "b": internet}, 0)
		assert.Equal(t, []string{"outside", "unprovable fits_site"}, []string{r.state("a"), r.state("b")})
	}
}

func TestRemovingOtherServersPushesOutNoEvidence(t *testing.T) {
	outside := state.Proofs{{Kind: state.Outside}}
	p := progress{Memories: tableOf(map[string]*state.Server{
		"enrolled": {}, "first": {RemovedMs: 1, Proofs: outside}, "second": {RemovedMs: 2, Proofs: outside}, "clean": {RemovedMs: 3},
	})}
	p.makeRoom(3, nil)
	assert.Equal(t, []string{"enrolled", "first", "second"}, slices.Sorted(maps.Keys(maps.Collect(p.Memories.All()))))
	p.makeRoom(2, nil)
	assert.Equal(t, []string{"enrolled", "first", "second"}, slices.Sorted(maps.Keys(maps.Collect(p.Memories.All()))))
}

func TestAStatementListsTheEdits(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a", "b")
	r.change("a", api.ServerChange{Labels: []string{"acme"}})
	for _, edit := range []func(*rig){
		edits["a metre away"], edits["a new key"], edits["removed and enrolled again"],
		func(r *rig) { r.change("b", api.ServerChange{Site: "Hall 2"}) },
		func(r *rig) {
			r.change("a", api.ServerChange{IntervalSeconds: 90, Labels: []string{"acme", "zenith"}})
		},
	} {
		r.serve(5 * time.Second)
		edit(r)
	}
	r.serve(5 * time.Second)
	statement := r.stated("acme", fromMs)
	edit := func(second int64, changed ...string) api.Edit {
		return api.Edit{Server: "a", Number: 1, At: instant(fromMs + 1000*second), Changed: changed}
	}
	assert.Equal(t, []api.Edit{edit(5, "position"), edit(10, "key"), edit(15, api.EditReturn), edit(25, "interval")}, statement.Edits)
	assert.Regexp(t, `a +2027-01-01 00:00:25 +interval\n`, wording.Text(statement))
	assert.NotContains(t, wording.Text(statement), "zenith")
	assert.True(t, slices.ContainsFunc(r.stated("", fromMs).Edits, func(e api.Edit) bool { return e.Server == "b" }))
}

func TestAnEditDoesNotChangeWhoseAnAddressIs(t *testing.T) {
	pueblo := api.Point{Lat: 38.25, Lon: -104.61}
	r := newRig(t)
	r.enrol("a", "stray")
	r.change("stray", api.ServerChange{Position: &pueblo})
	r.rounds(1, map[string]attempt{"a": honest, "stray": honest}, 0)
	require.Equal(t, []string{"stray"}, r.flags())
	edits["a metre away"](r)
	r.change("stray", api.ServerChange{Position: &api.Point{Lat: pueblo.Lat + 1e-5, Lon: pueblo.Lon}})
	assert.Equal(t, []string{"stray"}, r.flags())
}

func TestAnAgentThatWasRefusedHasTimeToLearnOfAShorterInterval(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", honest)
	r.serve(interval)
	back := r.edited().Server
	r.remove("a")
	r.serve(2 * interval)
	back.IntervalSeconds = 30
	_, err := r.tenant.Enrol(t.Context(), []api.Server{back})
	require.NoError(t, err)
	r.serve(interval + 25*time.Second)
	assert.Empty(t, r.flags())
	r.serve(15 * time.Second)
	assert.Equal(t, "silent stopped", r.state("a"))
}

func TestAnIntervalThatIsPutBackCostsTheNextChangeNoTimeToLearn(t *testing.T) {
	for _, c := range []struct {
		undone       int
		lasted, back time.Duration
	}{{1800, 0, 5 * interval}, {7200, 0, 5 * interval}, {1800, 0, 40 * time.Second}, {1800, 40 * time.Second, interval}} {
		r := newRig(t)
		r.enrol("a")
		r.change("a", api.ServerChange{IntervalSeconds: 3600})
		r.check("a", honest)
		r.change("a", api.ServerChange{IntervalSeconds: c.undone})
		r.serve(c.lasted)
		r.change("a", api.ServerChange{IntervalSeconds: 3600})
		r.serve(c.back)
		r.change("a", api.ServerChange{IntervalSeconds: 30})
		r.serve(interval + 25*time.Second)
		assert.Empty(t, r.flags())
		r.serve(15 * time.Second)
		assert.Equal(t, "silent stopped", r.state("a"))
	}
}
