package coordinator

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo/region"
)

func TestChecksInAnIntricateRegionHoldNoCoreAndAreChargedToTheirTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		const points = 2 * intricatePoints
		file := []byte(`{"type":"Polygon","coordinates":[[`)
		for i := range points {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / points)
			radius := 2 + 0.01*float64(i%2)
			file = fmt.Appendf(file, "[%f,%f],", -105.5+1.5*radius*cos, 39+radius*sin)
		}
		comb, err := region.Parse(append(file, "[-102.5,39]]]}"...), region.Options{})
		require.NoError(t, err)
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			catalog.Tenants.Put(tx, "other", catalog.Tenant{FreshSeconds: 300, SubjectRate: 10})
			return catalog.PutRegion(tx, catalog.RegionID(northline, "US-CO"), comb, time.Now())
		}))

		submission := r.measure()
		require.NotEmpty(t, r.submit(submission).Token)
		synctest.Wait() // The queue counts a batch only after it has run.
		require.EqualValues(t, opening, r.queue.Reading().Served, "the queue only read the submission")

		r.turns.Charge(northline, time.Hour)
		_, err = r.ask()
		require.Equal(t, api.CodeOverloaded, codeOf(err))
		_, err = r.Issue(t.Context(), "other", &api.Ask{Region: "US-CO", Subject: "ann", SubjectKey: r.colorado.Verifiers[0].Key})
		require.NoError(t, err)
	})
}
