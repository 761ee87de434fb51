package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
)

var hiding = attempt{at: &recordtest.Cheyenne, access: 2 * time.Millisecond}

func (r *rig) flags() (names []string) {
	status, err := r.status(r.t.Context(), cobalt)
	require.NoError(r.t, err)
	for _, s := range status.Servers {
		if s.Flagged {
			names = append(names, s.Name)
		}
	}
	return names
}

// rounds checks some servers once in each of so many intervals, with this much delay added.
func (r *rig) rounds(count int, all map[string]attempt, delay time.Duration) {
	for range count {
		r.serve(interval)
		for name, a := range all {
			a.access += delay
			r.check(name, a)
		}
	}
}

func TestNoOutageAddsOrClearsAFlag(t *testing.T) {
	pueblo := geo.Point{Lat: 38.25, Lon: -104.61}
	for seed := range uint64(6) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 3))
		all := map[string]attempt{
			"a": honest, "b": honest, "c": honest, "d": honest, "e": honest, "far": distant, "hider": hiding,
			"moved": internet, "unprovable": internet, "shared": {at: &pueblo, access: 3 * time.Millisecond},
		}
		r.enrol("a", "b", "c", "d", "e", "far", "hider", "moved", "shared", "stopped", "unprovable")
		r.change("shared", api.ServerChange{Position: (*api.Point)(&pueblo)})
		for _, name := range []string{"moved", "unprovable"} { // with no faster peers
			r.change(name, api.ServerChange{Position: &api.Point{Lat: 39.7, Lon: -105}})
		}
		r.check("moved", casper)
		r.rounds(4, all, 0)
		r.enrol("just-stopped", "nearly")
		r.check("just-stopped", honest)
		r.rounds(2, all, 0)
		r.check("nearly", honest)
		r.check("nearly", attempt{nat: true}) // which its next confirmation will excuse
		r.fail(time.Duration(1+rng.IntN(9)) * time.Second)
		before := r.flags()
		require.Equal(t, []string{"far", "hider", "moved", "shared", "stopped"}, before)

		r.uncovered = seed%2 == 0
		for range 3 + rng.IntN(12) {
			if r.uncovered {
				r.serve(interval)
			} else {
				r.fail(interval)
			}
			require.Equal(t, before, r.flags(), "during it")
		}
		r.uncovered = false
		r.remove("just-stopped")
		all["nearly"] = honest
		for range 7 { // All come back at once, and are slow or not heard at all.
			r.serve(interval / 4)
			for name, a := range all {
				if a.access += time.Duration(1+rng.IntN(40)) * time.Millisecond; rng.IntN(4) == 0 {
					a = firewalled
				}
				if name == "nearly" {
					a = honest
				}
				r.check(name, a)
			}
			require.Subset(t, before, r.flags(), "in the rush after it")
			require.Subset(t, r.flags(), before, "in the rush after it")
		}
		r.rounds(1, all, 0)
		require.Equal(t, before, r.flags())
	}
}

func TestBlocksThatAreLostInAnOutageAddNoFlag(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	failing := map[string]attempt{"db": ofData(1, false)}
	r.uncovered = true
	r.rounds(3, failing, 0)
	r.uncovered = false
	r.rounds(patience, failing, 0)
	assert.Empty(t, r.flags())
	r.rounds(2, failing, 0)
	assert.Equal(t, "unconfirmed data_not_proven", r.state("db"))
}

func TestSlowChecksMustSpanAnInterval(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	for range 11 {
		r.serve(5 * time.Second)
		r.check("a", distant)
	}
	assert.Equal(t, "unprovable rechecking", r.state("a"))
	r.serve(10 * time.Second)
	r.check("a", distant)
	assert.Equal(t, "unconfirmed too_far", r.state("a"))
}

func TestSlowNeighboursDoNotSoonExcuseAServer(t *testing.T) {
	r, neighbours := newRig(t), map[string]attempt{}
	for i := range leastPeers {
		neighbours[fmt.Sprint("s", i)] = honest
		r.enrol(fmt.Sprint("s", i))
	}
	r.enrol("hider")
	rounds := func(count int, delay time.Duration) bool {
		for range count {
			r.rounds(1, neighbours, delay)
			r.check("hider", hiding)
		}
		return slices.Contains(r.flags(), "hider")
	}
	require.True(t, rounds(3, 0))
	assert.True(t, rounds(proofLasts-2, 3*time.Millisecond))
	assert.False(t, rounds(5, 3*time.Millisecond), "the site's routes have changed")
}

func TestAServerCannotChooseTheVerifiersThatItIsJudgedBy(t *testing.T) {
	missing, down := api.DiscardMissing, api.DiscardDown
	for name, c := range map[string]struct {
		lost   []api.Discard
		rounds int
		want   string
	}{
		"without the two nearest": {[]api.Discard{missing, "", "", missing, "", missing}, 3, "unconfirmed verifiers_unreachable"},
		"without its only anchor": {[]api.Discard{missing}, proofLasts, "unconfirmed verifiers_unreachable"},
		"the same, for a while":   {[]api.Discard{missing}, proofLasts - 1, "unprovable rechecking"},
		"with its anchor down":    {[]api.Discard{down}, 2 * proofLasts, "unprovable service_outage"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("a")
			r.check("a", honest)
			r.rounds(c.rounds, map[string]attempt{"a": {lost: c.lost}}, 0)
			assert.Equal(t, c.want, r.state("a"))
			r.rounds(1, map[string]attempt{"a": {lost: []api.Discard{down}}}, 0)
			assert.Equal(t, c.want == "unconfirmed verifiers_unreachable", len(r.flags()) == 1, "the anchor's failure changes nothing")
			r.check("a", honest)
			assert.Equal(t, "confirmed", r.state("a"))
		})
	}
}

func TestACheckThatVerifiersWereDownForCountsAgainstNoServer(t *testing.T) {
	for name, a := range map[string]attempt{"slow": distant, "unheard": firewalled, "elsewhere": cheyenne, "two addresses": {nat: true}} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.check("a", honest)
		a.terms = func(terms *challenge.Terms) { terms.VerifiersDown = true }
		r.rounds(2*proofLasts, map[string]attempt{"a": a}, 0)
		assert.Equal(t, "unprovable service_outage", r.state("a"), name)
		assert.Empty(t, r.stated("", fromMs).Incidents, name)
	}
}

func (r *rig) withdrawShared() {
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		_, err := catalog.WithdrawRegion(tx, catalog.RegionID("", denver.Region), catalog.ShapeID(r.colorado.Region.Hash()), instant(r.NowMs()))
		return err
	}))
}

func TestWithdrawingASharedRegionIsTheServicesOutage(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.check("db", honest)
	r.withdrawShared()
	r.uncovered = true
	r.serve(3 * interval)
	assert.Equal(t, "unprovable service_outage", r.state("db"))
}

func TestATenantsOwnBorderMakesNoOutage(t *testing.T) {
	for name, redraw := range map[string]func(*rig){
		"drawn where there are no verifiers": func(r *rig) { r.draw(5) },
		"withdrawn": func(r *rig) {
			r.draw(5)
			r.withdrawShared()
			r.draw(0)
		},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("db")
		r.check("db", honest)
		r.serve(5 * time.Second)
		redraw(r)
		r.uncovered, r.refusal = true, api.RetryLater(api.CodeNoCoverage, time.Second, "none")
		for range 3 {
			_, err := r.askSlot()
			require.Error(t, err)
			r.serve(interval)
		}
		assert.Equal(t, "silent stopped", r.state("db"), name)
		assert.Empty(t, r.stated("", fromMs).Outages, name)
	}
}

func TestABorderThatHasBeenServedCanHaveAnOutage(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.draw(5)
	_, err := r.askSlot()
	require.NoError(t, err)
	r.serve(5 * time.Second)
	r.uncovered = true
	r.serve(3 * interval)
	assert.Equal(t, "unprovable service_outage", r.state("db"))
}

func TestAnAgentThatIsRefusedAtEachTryIsNeverFlagged(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.check("db", honest)
	r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
	for range 4 * proofLasts {
		_, err := r.askSlot()
		require.Error(t, err)
		r.serve(interval * 3 / 4)
	}
	assert.Empty(t, r.stated("", fromMs).Incidents)
}

func TestABorderThatWasDrawnBeforeItsFirstServerMakesNoOutage(t *testing.T) {
	r := newRig(t)
	r.draw(5)
	r.enrol("db")
	r.uncovered = true
	r.serve(3 * interval)
	assert.Equal(t, "silent never_checked", r.state("db"))
}

func TestVerifiersThatFailBeforeANewBordersFirstChallengeAreAnOutage(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.check("db", honest)
	r.draw(5)
	r.uncovered, r.coverable = true, true
	r.serve(3 * interval)
	assert.Equal(t, "unprovable service_outage", r.state("db"))
	assert.Empty(t, r.stated("", fromMs).Incidents)
}

func TestALossOfUDPThatIsNoticedLateRaisesNoAlert(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(4, 0)
	for range flagPoints {
		r.serve(interval / 2)
		lost := r.slot(0)
		lost.lost = firewalled.lost
		r.check("db", lost)
		r.serve(10 * time.Second)
		r.state("db") // The slot is scored before the loss is known.
		r.cutOff = 21 * time.Second
		r.serve(10 * time.Second)
		r.cutOff = 0
		r.serve(10 * time.Second)
		r.check("db", r.slot(0))
	}
	rows := r.stated("", fromMs).Servers
	assert.EqualValues(t, 1+flagPoints, rows[len(rows)-1].Sampling.Slow, "the first has no witnesses, and no outage makes a slot clean")
	assert.Equal(t, "confirmed", r.state("db"))
}
