package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/worker/removal"
)

// loseErasures lists an erasure of each name at a date, and restores a backup from before that. The list comes at deliver.
func (r *rig) loseErasures(atMs int64, names ...string) (deliver func()) {
	deliver = r.store.Lose(r.t, func() {
		require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
			for _, name := range names {
				erasure := ledger.Removal{ID: name, Tenant: cobalt, Subject: entry.SubjectHash(cobalt, name), AtMs: atMs, MadeIn: 1}
				catalog.Redo[ledger.Removal]("erasedserver").List(tx, erasure, "erased a server")
			}
			watchers.Put(tx, cobalt, struct{}{})
			return nil
		}))
	})
	r.beginHistory()
	return deliver
}

// beginHistory is what a restore does to the catalog's timeline.
func (r *rig) beginHistory() {
	lastMs := r.NowMs()
	r.fail(time.Minute)
	r.epoch++
	step := steady.Between(r.Now().Epoch, lastMs, false, r.NowMs())
	step.Begins = entry.History(r.NowMs())
	r.store.RecordStep(r.t, step)
	require.NoError(r.t, r.Catalog.Load(r.t.Context()))
}

// eraseAgain returns the servers that are left.
func (r *rig) eraseAgain() []string {
	_, err := r.Catalog.Sync(r.t.Context())
	require.NoError(r.t, err)
	erasures := &removal.Service{Ledger: removalClock{rig: r}, Catalog: r.Catalog, Forget: r.Forget, Erased: r.Erased}
	_ = erasures.Redo(r.t.Context()) // The first round only removes them.
	require.NoError(r.t, erasures.Redo(r.t.Context()))
	return r.redo()
}

func TestAnErasureThatWasDatedAheadTakesNoServerFromAfterTheRestore(t *testing.T) {
	r := newRig(t)
	r.enrol("erased", "returned")
	r.serve(time.Minute)
	deliver := r.loseErasures(r.NowMs()+365*dayMs, "erased", "returned")
	r.remove("returned")
	r.enrol("returned")
	deliver()
	require.Equal(t, []string{"returned"}, r.eraseAgain())
}

func TestAServerThatWasEnrolledWhileClocksWereAheadIsErasedAgain(t *testing.T) {
	r := newRig(t)
	r.step(24 * time.Hour)
	r.enrol("erased")
	r.step(-24 * time.Hour)
	r.serve(time.Minute)
	r.loseErasures(r.NowMs(), "erased")()
	require.Empty(t, r.eraseAgain())
}

func TestAServerThatIsEnrolledAgainOnceClocksArePutRightStays(t *testing.T) {
	for _, ahead := range []time.Duration{0, 24 * time.Hour} {
		r := newRig(t)
		r.enrol("returned")
		r.step(ahead)
		r.serve(time.Minute)
		deliver := r.loseErasures(r.NowMs(), "returned")
		r.step(-ahead)
		r.remove("returned")
		r.enrol("returned")
		deliver()
		require.Equal(t, []string{"returned"}, r.eraseAgain(), ahead)
	}
}

func TestARemovalThatWasDatedAheadTakesNoServerFromAfterTheRestore(t *testing.T) {
	r := newRig(t)
	r.enrol("removed", "returned")
	r.step(24 * time.Hour)
	deliver := r.store.Lose(t, func() {
		r.remove("removed")
		r.remove("returned")
	})
	r.beginHistory()
	r.step(-24 * time.Hour)
	r.remove("returned")
	r.enrol("returned")
	deliver()
	require.Equal(t, []string{"returned"}, r.redo())
}
