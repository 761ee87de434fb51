package watch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/worker/watch/wording"
)

func (r *rig) kept() stored {
	require.NoError(r.t, r.storeNow(r.t.Context(), cobalt))
	kept, _, err := storedProgress.Get(r.t.Context(), r.Catalog, cobalt)
	require.NoError(r.t, err)
	return kept
}

// storeAsLegacy stores the progress, and then again as release 0.5.1 does.
func (r *rig) storeAsLegacy() {
	kept := r.kept()
	kept.Fold = packed[progress]{}
	old, err := kept.Legacy.unpack()
	require.NoError(r.t, err)
	old.Today.Rules = 0 // That release does not know the member.
	kept.Legacy, err = pack(old)
	require.NoError(r.t, err)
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

func TestTheLegacyFormIsWrittenUntilTheUpgradeIsFinished(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a")
	r.check("a", honest)
	r.serve(interval)
	r.check("a", casper)
	old, err := packed[struct {
		Memories map[string]map[string]jsontext.Value `json:"memories"`
	}](r.kept().Legacy).unpack()
	require.NoError(t, err)
	memory := old.Memories[r.edited().Stamp]
	assert.Equal(t, fmt.Sprint(r.NowMs()), string(memory["outside_ms"]))
	var usual struct {
		AtMs int64 `json:"at_ms"`
	}
	require.NoError(t, json.Unmarshal(memory["usual"], &usual))
	assert.Equal(t, r.NowMs()-interval.Milliseconds(), usual.AtMs)

	r.store.Finish()
	assert.Nil(t, r.kept().Legacy.Zstd)
	assert.Equal(t, "outside", r.state("a"))
}

func TestAStatementMarksTheDaysThatAnEarlierReleaseCounted(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", casper)
	r.storeAsLegacy()
	r.skip(25 * time.Hour)
	both, later := r.stated("", fromMs), r.stated("", fromMs+dayMs)
	assert.Equal(t, []api.Outage{{From: instant(fromMs), To: instant(fromMs + dayMs)}}, both.CountedEarlier)
	assert.Contains(t, wording.Text(both), "An earlier release counted the time from 2027-01-01 00:00:00 to 2027-01-02 00:00:00.")
	assert.Empty(t, later.CountedEarlier)
	assert.Equal(t, []bool{false, true}, []bool{both.CitesOnlyPeriod, later.CitesOnlyPeriod})
}

func TestADayOfAFleetThatIsStoredOnlyInTheLegacyFormIsNoEarlierReleases(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs := r.NowMs()
	r.twiceBytes = 1
	r.enrol("a")
	r.check("a", casper)
	require.Nil(t, r.kept().Fold.Zstd)
	r.skip(25 * time.Hour)
	assert.Empty(t, r.stated("", fromMs).CountedEarlier)
}

func TestNoServerIsConfirmedWhileTheFoldWaitsForClocksThatWentBack(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	r.enrol("a", "abroad")
	r.fail(time.Hour)
	r.check("a", honest)
	r.check("abroad", casper)
	r.fail(-time.Hour)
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
		assert.Equal(t, !checked, r.state("stops") == "silent stopped")
		r.rounds(22, running, 0)
		incidents := r.stated("", fromMs).Incidents
		require.Len(t, incidents, 1)
		assert.Equal(t, "stops", incidents[0].Server)
	}
}

func TestALargeProgressIsStoredOnlyInTheLegacyFormUntilTheUpgradeIsFinished(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V1))
	fromMs := r.NowMs()
	r.enrol("a", "b")
	r.check("a", casper)
	r.serve(interval)
	r.twiceBytes = len(r.kept().Legacy.Zstd) / 2
	require.Nil(t, r.kept().Fold.Zstd)
	assert.Equal(t, "outside", r.state("a"))
	assert.Len(t, r.stated("", fromMs).Servers, 2)
}
