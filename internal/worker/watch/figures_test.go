package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

func TestASecondRejectionDoesNotShortenTheFirst(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.change("a", api.ServerChange{IntervalSeconds: 600})
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.change("a", api.ServerChange{IntervalSeconds: 5})
	r.fail(time.Second)
	require.Equal(t, api.Rejected, r.check("a", casper))
	r.fail(time.Hour)
	assert.Equal(t, (20 * time.Minute).Milliseconds(), r.stated("", fromMs).StateMs[api.StateOutside])
}

func TestACheckThatProvedNothingEndsWithItsTerms(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"border": func(r *rig) { r.draw(1) },
		"key, and a verdict that is erased unread": func(r *rig) {
			r.change("a", api.ServerChange{Key: r.key("next").Public().String()})
			require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
				f.addRedacted(r.NowMs(), []string{"a"})
				return r.storeUntilNow(t.Context(), f)
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("a")
			require.Equal(t, api.Inconclusive, r.check("a", distant))
			r.fail(time.Second)
			end(r)
			r.fail(time.Hour)
			assert.EqualValues(t, 1000, r.stated("", fromMs).StateMs[api.StateUnprovable])
		})
	}
}

func TestADaysDistanceIsTheLeastOfAllItsVersions(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	for i, a := range []attempt{honest, distant, honest} {
		require.NoError(t, r.relabel("a", i, "acme"))
		r.check("a", a)
		r.fail(time.Second)
	}
	assert.Equal(t, new(0), r.stated("acme", fromMs).Servers[0].MaxKmOutside)
	r.fail(24 * time.Hour)
	r.check("a", distant)
	assert.NotEqual(t, new(0), r.stated("acme", fromMs).Servers[0].MaxKmOutside, "another day was worse")
}

func TestAShareOfThePeriodIncludesTheTimeBeforeTheLabelWasUsed(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("first", "second")
	r.fail(8 * time.Hour)
	require.NoError(t, r.relabel("first", 0, "acme"))
	r.fail(time.Hour)
	assert.Contains(t, wording.Text(r.stated("acme", fromMs)), "Each server had the label from 2027-01-01 08:00:00 to the end of the period.")
	require.NoError(t, r.relabel("second", 0, "acme"))
	r.fail(time.Hour)
	text := wording.Text(r.stated("acme", fromMs))
	assert.Regexp(t, `second +2027-01-01 09:00:00 +- +10\.00%`, text)
	assert.NotContains(t, text, "throughout")
}

func TestABorderIsTheTenantsOnlyWhileItsOwnVersionIsInForce(t *testing.T) {
	for name, withdrawFirst := range map[api.BorderOwner]bool{api.SharedBorder: true, api.TenantsBorder: false} {
		r := newRig(t)
		fromMs := r.NowMs()
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			return catalog.PutRegion(tx, catalog.RegionID(cobalt, denver.Region), r.colorado.Region, instant(r.NowMs()))
		}))
		r.fail(time.Second)
		if withdrawFirst {
			r.draw(0)
		}
		r.fail(time.Second)
		r.enrol("a")
		r.check("a", honest)
		r.fail(time.Second)
		r.draw(0)
		assert.Equal(t, name, r.stated("", fromMs).Borders[0].Owner)
	}
}

func TestARejectionThatAnEarlierReleaseProlongedCountsByItsOwnInterval(t *testing.T) {
	for _, removed := range []bool{false, true} {
		r := newRigOn(t, catalogtest.NewAt(version.V3))
		nextDayMs := r.NowMs() + dayMs
		r.enrol("a")
		r.fail(24*time.Hour - interval)
		require.Equal(t, api.Rejected, r.check("a", casper))
		r.fail(time.Second)
		r.change("a", api.ServerChange{IntervalSeconds: 86_400})
		stamp := r.edited().Stamp
		if removed {
			r.remove("a")
		}
		require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
			f.Memories.Get(stamp).Proofs[0].LastsMs = state.ProofLasts * dayMs
			return r.storeUntilNow(t.Context(), f)
		}))
		r.store.Finish()
		r.fail(interval - time.Second)
		if removed {
			require.NoError(t, r.storeNow(t.Context(), cobalt))
			r.enrol("a")
		}
		r.fail(time.Hour)
		statement := r.stated("", nextDayMs)
		assert.Empty(t, statement.CountedEarlier)
		assert.Equal(t, interval.Milliseconds(), statement.StateMs[api.StateOutside])
	}
}

// The border is dated before a progress that is stored without it. The check may even have come after that date.
func TestACheckEndsWithABorderThatIsSavedLate(t *testing.T) {
	for _, late := range []time.Duration{time.Second, 3 * time.Second} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.fail(5 * time.Second)
		require.Equal(t, api.Inconclusive, r.check("a", distant))
		r.fail(2 * time.Second)
		require.NoError(t, r.storeNow(t.Context(), cobalt))
		r.fail(-late)
		r.draw(1)
		r.fail(time.Hour)
		assert.EqualValues(t, 2000, r.stated("", fromMs).StateMs[api.StateUnprovable], late)
	}
}
