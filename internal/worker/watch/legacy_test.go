package watch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/wording"
)

func (r *rig) kept() stored {
	require.NoError(r.t, r.storeNow(r.t.Context(), cobalt))
	kept, _, err := storedProgress.Get(r.t.Context(), r.Catalog, cobalt)
	require.NoError(r.t, err)
	return kept
}

// storeAsLegacy stores the progress as release 0.5.1 did.
func (r *rig) storeAsLegacy() {
	var kept stored
	require.NoError(r.t, r.storeNow(r.t.Context(), cobalt))
	require.NoError(r.t, r.follow(r.t.Context(), cobalt, func(f *fold, _ ledger.Head) (err error) {
		old := f.legacy()
		old.Today.Rules = 0 // That release does not know the member.
		kept.Legacy, err = pack(old)
		return err
	}))
	require.NoError(r.t, r.Catalog.Update(r.t.Context(), func(tx *catalog.Tx) error {
		next, _ := seals.Read(tx, cobalt)
		next.ID += "+"
		seals.Put(tx, cobalt, next)
		storedProgress.Put(tx, cobalt, kept)
		return nil
	}))
}

func TestGoingThroughTheLegacyFormChangesNoState(t *testing.T) {
	for seed := range uint64(8) {
		var told [2][]string
		for converted := range told {
			r, rng := newRigOn(t, catalogtest.NewAt(version.V1)), rand.New(rand.NewPCG(seed, 6))
			for range 150 {
				r.stir(rng)
				for name, s := range serversOf(r.Catalog.Snapshot(), cobalt) {
					if s.Data != "" { // Its checks are of this one. The legacy form does not count those of another.
						r.setData(name, commitment(1).String())
					}
				}
				if converted == 1 {
					r.storeAsLegacy()
				}
				told[converted] = append(told[converted], r.states())
			}
		}
		require.Equal(t, told[0], told[1], "seed %d", seed)
	}
}

func TestGoingThroughTheLegacyFormForgivesNoSlot(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(1, 0)
	r.slots(8, 4)
	r.serve(5 * interval)
	r.storeAsLegacy()
	r.slots(1, 4)
	assert.Equal(t, "unconfirmed slow_answers", r.state("db"))
}

func TestAStatementMarksTheDaysThatAnEarlierReleaseCounted(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", casper)
	r.storeAsLegacy()
	r.store.Finish()
	r.skip(25 * time.Hour)
	both, later := r.stated("", fromMs), r.stated("", fromMs+dayMs)
	assert.Equal(t, []api.Outage{{From: instant(fromMs), To: instant(fromMs + dayMs)}}, both.CountedEarlier)
	assert.Contains(t, wording.Text(both), "An earlier release's rules counted the time from 2027-01-01 00:00:00 to 2027-01-02 00:00:00.")
	assert.Empty(t, later.CountedEarlier)
	assert.Equal(t, []bool{false, true}, []bool{both.CitesOnlyPeriod, later.CitesOnlyPeriod})
}

func TestNoServerIsConfirmedWhileTheFoldWaitsForClocksThatWentBack(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a", "abroad")
	r.fail(clockSlack / 2) // From further ahead it would be rewound.
	r.check("a", honest)
	r.check("abroad", casper)
	r.fail(-clockSlack / 2)
	assert.Equal(t, []string{"unprovable service_outage", "outside"}, []string{r.state("a"), r.state("abroad")})
}

func TestALeapBeforeTheUpgradeIsFinishedBlamesNoHonestServerAndHidesNoStoppedOne(t *testing.T) {
	for _, checked := range []bool{true, false} {
		r := newRigOn(t, catalogtest.NewAt(version.V1))
		fromMs, running := r.NowMs(), map[string]attempt{"running": honest}
		step := func(by time.Duration) {
			r.fail(by)
			r.epoch++
			r.serve(10 * time.Second)
		}
		r.enrol("running", "stops")
		r.rounds(2, map[string]attempt{"running": honest, "stops": honest}, 0)
		if step(20 * time.Minute); checked {
			r.check("running", honest)
		}
		step(-20 * time.Minute)
		r.rounds(4, running, 0)
		r.rounds(22, running, 0)
		assert.Equal(t, []string{"stops"}, r.flags())
		assert.Empty(t, r.stated("", fromMs).Incidents)
	}
}
