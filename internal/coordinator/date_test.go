package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
)

func TestADayIsNotedBeforeAVerdictIsDatedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for noted, behind := range []time.Duration{time.Second, 40 * 24 * time.Hour} {
			r.roster.dateMs = time.Now().Add(behind).UnixMilli()
			_, err := r.Submit(t.Context(), r.measure())
			require.NoError(t, err)
			day, found := catalog.MisdatedDays.Get(r.Catalog.Snapshot(), time.Now().UTC().Format(time.DateOnly))
			require.Equal(t, noted == 1, found && day.SavedBy.After(time.UnixMilli(r.roster.dateMs)))
		}
	})
}
