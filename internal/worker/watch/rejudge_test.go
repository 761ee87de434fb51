package watch

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
)

// rejectedInCasper has the server "a" proven 200 km north of Colorado.
func rejectedInCasper(r *rig) *rig {
	r.enrol("a")
	require.Equal(r.t, api.Rejected, r.check("a", casper))
	return r
}

// drawUpTo gives the tenant a region like Colorado, with another northern border.
func (r *rig) drawUpTo(name string, north float64) {
	shape, err := region.Parse(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,%g],[-109,%[1]g],[-109,37]]]}`, north), region.Options{})
	require.NoError(r.t, err)
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		return catalog.PutRegion(tx, catalog.RegionID(cobalt, name), shape, instant(r.NowMs()))
	}))
}

// delayUnder moves Colorado's northern border, and has "a" delay its checks for as long as a proof lasts. It returns its state.
func (r *rig) delayUnder(north float64) string {
	r.serve(5 * time.Second)
	r.drawUpTo(denver.Region, north)
	require.NoError(r.t, r.storeNow(r.t.Context(), cobalt))
	for range state.ProofLasts/state.Patience + 1 {
		r.serve(state.Patience * interval)
		require.Equal(r.t, api.Inconclusive, r.check("a", attempt{at: casper.at, access: 3 * time.Millisecond, terms: r.asked("a")}))
	}
	return r.state("a")
}

func TestANewBorderEndsOutsideOnlyIfItMayHoldTheServer(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	assert.Equal(t, "outside", r.delayUnder(41.2))
	edits["a metre away"](r)
	assert.Equal(t, "outside", r.delayUnder(41.3))
	assert.NotEqual(t, "outside", r.delayUnder(44))
}

func TestNoEditOrBorderInBetweenEndsOutside(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"a removal":               edits["removed and enrolled again"],
		"another region and back": edits["another region and back"],
		"a wide border":           func(r *rig) { require.NotEqual(t, "outside", r.delayUnder(44)) },
		"a confirmation under a wide border": func(r *rig) {
			r.delayUnder(48)
			require.Equal(t, api.Confirmed, r.check("a", attempt{terms: r.asked("a")}))
		},
	} {
		r := rejectedInCasper(newRig(t))
		require.Equal(t, "outside", r.delayUnder(41.2))
		meanwhile(r)
		assert.Equal(t, "outside", r.delayUnder(41.3), name)
	}
}

func TestARegionThatHoldsARejectedServerLeavesItFlagged(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	r.drawUpTo("wide", 44)
	r.change("a", api.ServerChange{Region: "wide"})
	assert.Equal(t, "unconfirmed flagged_before_edit", r.state("a"))
}

func TestARejectionThatHasExpiredLeavesTheFlagStanding(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	require.NotEqual(t, "outside", r.delayUnder(44))
	r.expired = 1
	assert.Equal(t, "outside", r.state("a"))
	r.delayUnder(48)
	require.Equal(t, api.Confirmed, r.check("a", attempt{terms: r.asked("a")}))
	assert.NotEqual(t, "outside", r.state("a"))
}

// withoutFirst is a ledger in which a read of the first verdict alone calls hang.
type withoutFirst struct {
	*rig
	hang func(context.Context)
}

func (l withoutFirst) Read(ctx context.Context, q ledger.Query) (ledger.Page, error) {
	if q.After == 0 && q.Limit == 1 {
		l.hang(ctx)
		return ledger.Page{}, ctx.Err()
	}
	return l.rig.Read(ctx, q)
}

func TestARejectionThatCannotBeReadHoldsUpNoStatus(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	require.NotEqual(t, "outside", r.delayUnder(44))
	blind := r.coordinator()
	blind.Ledger = withoutFirst{r, func(ctx context.Context) { <-ctx.Done() }}
	ctx, cancel := context.WithTimeout(t.Context(), 3*rereadWait)
	defer cancel()
	status, err := blind.status(ctx, cobalt)
	require.NoError(t, cmp.Or(err, ctx.Err()))
	assert.Equal(t, api.StateOutside, status.Servers[0].State)
}

func TestACallerThatHangsUpLetsNoVagueRejectionReplaceASharpOne(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	r.serve(interval)
	require.Equal(t, api.Rejected, r.check("a", attempt{at: casper.at, access: 1200 * time.Microsecond}))
	ctx, hangUp := context.WithCancel(t.Context())
	r.Ledger = withoutFirst{r, func(context.Context) { hangUp() }}
	_, err := r.status(ctx, cobalt)
	require.Error(t, err)
	r.Ledger = r
	assert.Equal(t, "outside", r.delayUnder(42))
}

func TestARemovedServerKeepsNoDiscs(t *testing.T) {
	r := rejectedInCasper(newRig(t))
	r.enrol("b")
	late := casper
	late.terms = r.asked("a")
	r.remove("a")
	for range 2 {
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		assert.Equal(t, []int{0}, r.storedDiscs())
		require.Equal(t, api.Rejected, r.check("a", late))
	}
}

// storedDiscs counts those of each stored rejection.
func (r *rig) storedDiscs() (counts []int) {
	for _, m := range r.storedMemories() {
		if p, found := m.Proofs.Find(state.Outside); found {
			counts = append(counts, len(p.Discs))
		}
	}
	return counts
}

func TestAVaguerRejectionKeepsTheSharperDiscs(t *testing.T) {
	sharp, vague := casper, casper
	vague.access = 1200 * time.Microsecond
	for name, attempts := range map[string][]attempt{"sharp first": {sharp, vague, vague}, "vague first": {vague, sharp}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.enrol("a")
			for _, a := range attempts {
				r.serve(interval)
				require.Equal(t, api.Rejected, r.check("a", a))
			}
			assert.Equal(t, "outside", r.delayUnder(42))
			assert.NotEqual(t, "outside", r.delayUnder(44), "the border was put right")
		})
	}
}

func TestARejectionFromAnotherPlaceReplacesSharperDiscs(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.serve(interval)
	require.Equal(t, api.Rejected, r.check("a", attempt{at: &geo.Point{Lat: 42.1, Lon: -106.1}}))
	assert.NotEqual(t, "outside", r.delayUnder(42.4))
}
