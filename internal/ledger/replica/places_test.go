package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestExtraPlacesAreKeptBackWhileTheCoresAreCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := lookupLane.newPlaces()
		takeAll := func() (taken int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for p.take(ctx, time.Now()) {
				taken++
			}
			return taken
		}
		p.noteStep(slowStep)
		assert.Equal(t, maxLookups, takeAll())
		time.Sleep(crowdedFor)
		assert.Equal(t, extraLookups, takeAll())
	})
}
