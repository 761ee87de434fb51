package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/outlier"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

func TestAVerifierThatLagsOrIsLateBecomesASuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.roster.verifiers["cpr-1"].lag = 10 * time.Millisecond
		r.roster.verifiers["cpr-2"].lag = 300 * time.Millisecond
		go r.FindOutliers(t.Context(), slog.New(slog.DiscardHandler))
		time.Sleep(outlier.LookEvery * 3 / 2)
		rec := r.colorado.Check(recordtest.Denver).Record
		rec.Measurements[0].Discard = api.DiscardLate
		g := gathered{Case: record.Case{Record: rec}}
		require.NoError(t, r.lookUp(r.Catalog.Snapshot(), &g))
		g.score()
		g.score()
		time.Sleep(outlier.LookEvery)

		f, err := r.currentFleet()
		require.NoError(t, err)
		for name, i := range f.indexes {
			assert.Equal(t, name == "den-1" || name == "cpr-2", f.suspect(i), name)
		}
	})
}

func TestAVerifierThatComesAndGoesIsASuspectButIsPickedWhereItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		go r.FindOutliers(t.Context(), slog.New(slog.DiscardHandler))
		before, err := r.ask()
		require.NoError(t, err)
		name := before.Verifiers[0].ID
		for _, down := range []bool{false, true, false} {
			r.roster.verifiers[name].gone.Store(down)
			time.Sleep(time.Second)
		}
		f, err := r.currentFleet()
		require.NoError(t, err)
		assert.True(t, f.suspect(f.indexes[name]))
		after, err := r.ask()
		require.NoError(t, err)
		assert.Equal(t, name, after.Verifiers[0].ID)
	})
}
