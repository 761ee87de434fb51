package coordinator

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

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
