package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestAWorkerReadsAheadAndThenWaitsForItsCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, own := new(worker), catalog.New(catalogtest.New())
		w.latest.Store(&news{Opening: true})
		time.AfterFunc(time.Minute, func() { w.latest.Store(&news{}) })
		began := time.Now()
		w.readAhead(t.Context(), own)
		assert.GreaterOrEqual(t, time.Since(began), time.Minute)
		assert.NotZero(t, own.Snapshot().Revision())
	})
}
