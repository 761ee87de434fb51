package admin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

func border(tenant string, version int) centred {
	return centred{tenant: tenant, entry: &catalog.Region{Versions: []catalog.RegionVersion{{Hash: fmt.Sprint(tenant, version)}}}}
}

func serving(n int) *view { return &view{serving: make([]api.ListingRecord, 1+n)} }

func TestATenantsNewBordersGetOnlyItsShareOfTheWeighing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w weighings
		var spent time.Duration
		began := time.Now()
		for i := range 100 {
			<-w.refresh(serving(i), []centred{border("greedy", i), border("other", 0)}, func(r centred) (api.Drop, error) {
				if r.tenant == "greedy" {
					time.Sleep(3 * time.Second)
					spent += 3 * time.Second
				}
				return api.Drop{After: float64(i)}, nil
			})
			assert.EqualValues(t, i, w.latest(border("other", 0)).After)
			time.Sleep(5 * time.Second)
		}
		assert.InEpsilon(t, time.Since(began)/weighShare, spent, 0.1)
	})
}

func TestARegionKeepsItsDropUntilItIsWeighedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w weighings
		regions, weighed := []centred{border("", 0), border("", 1), border("", 2)}, map[*catalog.Region]int{}
		slowly := func(r centred) (api.Drop, error) {
			time.Sleep(weighBurst)
			weighed[r.entry]++
			return api.Drop{Before: 1}, nil
		}
		for i := range 30 {
			done := w.refresh(serving(i), regions, slowly)
			assert.Equal(t, min(i, 1), int(w.latest(regions[0]).Before))
			<-done
			time.Sleep(5 * time.Second)
		}
		for _, r := range regions {
			assert.Greater(t, weighed[r.entry], 1, "constant change starves no region")
		}
	})
}
