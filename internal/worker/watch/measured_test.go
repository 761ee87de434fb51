package watch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
	"regioncheck/internal/worker/watch/wording"
)

// enterSlot lets time pass until a second into the next slot of the server "db".
func (r *rig) enterSlot() {
	slots := slotsOf(serversOf(r.Catalog.Snapshot(), cobalt)["db"])
	r.skip(time.Duration(slots.Start(slots.At(r.NowMs())+1)+1000-r.NowMs()) * time.Millisecond)
}

func (r *rig) answerSlot(a attempt) {
	r.enterSlot()
	r.check("db", a)
}

// A mover has a share of its data abroad. It sees every verifier's report of a slot before it chooses what to submit.
type mover struct {
	*rig
	random *rand.Rand
}

// try returns a check as it was measured, and how many of its reports had no slow answer.
func (m mover) try(share float64) (a attempt, lucky int) {
	slow := make([]uint8, len(m.colorado.Verifiers))
	for i := range slow {
		for range dataproof.Near.Probes {
			if m.random.Float64() > math.Pow(1-share*(1-dataproof.MaxGuessable), float64(dataproof.Near.Blocks)) {
				slow[i]++
			}
		}
		if slow[i] == 0 {
			lucky++
		}
	}
	a = m.slot(0)
	a.lie = func(i int, report *wire.Report) {
		report.Data, report.Limit, report.Slow = true, 2*time.Millisecond, slow[i]
	}
	a.lost = make([]api.Discard, len(slow))
	return a, lucky
}

// tactics each play one slot.
var tactics = map[string]func(m mover, share float64){
	"submits all": func(m mover, share float64) {
		a, _ := m.try(share)
		m.check("db", a)
	},
	"withholds unlucky slots": func(m mover, share float64) {
		if a, lucky := m.try(share); lucky > 0 {
			m.check("db", a)
		}
	},
	"withholds unlucky slots in outages": func(m mover, share float64) {
		if a, lucky := m.try(share); lucky > 0 {
			m.check("db", a)
			return
		}
		m.fail(time.Minute)
		require.NoError(m.t, m.uptimeRecorder.tick(m.t.Context()))
	},
	"withholds reports": func(m mover, share float64) {
		a, _ := m.try(share)
		a.lost[m.random.IntN(len(a.lost))] = api.DiscardMissing
		m.check("db", a)
	},
	"edits until a challenge is lucky": func(m mover, share float64) {
		a, lucky := m.try(share)
		if lucky == 0 {
			m.change("db", api.ServerChange{IntervalSeconds: 302})
			m.change("db", api.ServerChange{IntervalSeconds: 300})
			a, _ = m.try(0)
		}
		m.check("db", a)
	},
}

// dayOf returns the statement of a day in which a host has a share abroad in some slots. It has been honest before.
// Each day is a subtest, so that its server has ended before the next day replaces the source of randomness that TLS reads.
func dayOf(t *testing.T, seed uint64, tactic func(mover, float64), share float64, moved func(slot int) bool) (day *api.Statement) {
	t.Helper()
	require.True(t, t.Run("day", func(t *testing.T) { day = playDay(t, seed, tactic, share, moved) }))
	return day
}

func playDay(t *testing.T, seed uint64, tactic func(mover, float64), share float64, moved func(slot int) bool) *api.Statement {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Stamps decide where slots begin.
	m := mover{newRig(t), rand.New(rand.NewPCG(seed, 7))}
	fromMs := m.NowMs() + dayMs
	m.fail(24*time.Hour - 10*time.Minute)
	m.enrol("db")
	m.change("db", api.ServerChange{Data: commitment(1).String(), IntervalSeconds: 300})
	for slot := -3; m.NowMs() < fromMs+dayMs; slot++ {
		if m.enterSlot(); slot >= 0 && moved(slot) {
			tactic(m, share)
		} else {
			m.check("db", m.slot(0))
		}
	}
	return facts(t, m.Service, "", fromMs, fromMs+dayMs)
}

func TestAHostThatMovesDataGetsNoCleanStatementWhateverItWithholds(t *testing.T) {
	always, anHour := func(int) bool { return true }, func(slot int) bool { return slot >= 200 && slot < 224 }
	t.Run("honest", func(t *testing.T) {
		honestDay := dayOf(t, 0, tactics["submits all"], 0, always)
		require.Equal(t, map[api.ServerState]int64{api.StateConfirmed: dayMs}, honestDay.StateMs)
		require.Equal(t, &api.Sampling{Slots: 575, Clean: 575, UnnoticedPercent: 1, UnnoticedPerMille: 2}, honestDay.Servers[0].Sampling)
	})
	for name, tactic := range tactics {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				day := dayOf(t, seed, tactic, 0.05, always)
				assert.Less(t, day.StateMs[api.StateConfirmed], dayMs/5)
				for _, row := range day.Servers {
					require.GreaterOrEqual(t, row.Sampling.UnnoticedPercent, 5)
				}
			}
			day, unclean := dayOf(t, 2, tactic, 1, anHour), 0
			assert.LessOrEqual(t, day.StateMs[api.StateConfirmed], dayMs-(50*time.Minute).Milliseconds())
			for _, row := range day.Servers {
				unclean += row.Sampling.Slots - row.Sampling.Clean
			}
			assert.GreaterOrEqual(t, unclean, 24)
			assert.Regexp(t, `18 slots in a row that were not clean +1\n`, wording.Text(day))
			if len(day.Edits) == 0 {
				assert.Equal(t, time.Hour.Milliseconds(), day.Servers[0].Sampling.LongestUncleanMs)
			}
		})
	}
}

func TestALabelThatIsPutOnForLuckySlotsEarnsNothing(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	for range 30 {
		r.change("db", api.ServerChange{Labels: []string{}})
		r.enterSlot()
		r.change("db", api.ServerChange{Labels: []string{"acme"}})
		r.check("db", r.slot(0))
		r.skip(interval / 4)
	}
	statement := r.stated("acme", fromMs)
	assert.Zero(t, statement.StateMs[api.StateConfirmed])
	for _, row := range statement.Servers {
		assert.Zero(t, row.Sampling.Clean)
	}
}

func TestAServerThatHasComeHomeIsNoLongerSignedOutside(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", casper)
	r.rounds(20, map[string]attempt{"a": internet}, 0)
	statement := r.stated("", fromMs)
	assert.Equal(t, map[api.ServerState]int64{api.StateOutside: 2 * interval.Milliseconds(), api.StateUnprovable: 18 * interval.Milliseconds()}, statement.StateMs)
	assert.Equal(t, "outside", r.state("a"), "the alert stays until it is confirmed")
}

func TestARejectionAfterARemovalIsStillAnIncident(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(interval)
	late := casper
	late.terms = r.asked("a")
	r.remove("a")
	r.check("a", late)
	incidents := r.stated("", fromMs).Incidents
	require.Len(t, incidents, 1)
	assert.Equal(t, r.saved[0].ID.String(), incidents[0].Challenge)
}

func TestAStatementGivesEachServersBestDistanceOnItsWorstDay(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.serve(interval)
	distance := func() int { return *r.stated("", fromMs).Servers[0].MaxKmOutside }
	r.check("a", distant)
	far := distance()
	require.Greater(t, far, 100)
	r.check("a", honest)
	require.Zero(t, distance())
	for _, a := range []attempt{distant, honest} {
		r.skip(24 * time.Hour)
		r.check("a", a)
		assert.Equal(t, far, distance())
	}
}

func TestNothingNewIsStoredUntilTheUpgradeIsFinished(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V3))
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(1+3, 0) // The first only names the witnesses.
	r.slots(6, 4)
	r.serve(5 * interval)
	before := r.stated("", fromMs)
	assert.Equal(t, &api.Sampling{UnnoticedPercent: 50}, before.Servers[0].Sampling, "release 0.7.0 would take slots for unexcused ones")
	assert.Equal(t, (3 * interval).Milliseconds(), before.StateMs[api.StateConfirmed])
	assert.Len(t, before.CountedEarlier, 1)
	assert.Contains(t, wording.Text(before), "all that came after it was replaced, even slow ones")
	assert.True(t, before.CitesOnlyPeriod)
	assert.Nil(t, r.storedMemories()[before.Servers[0].Enrolment].LastClean)
	today, err := r.storedToday(t.Context(), cobalt, r.kept(), "")
	require.NoError(t, err)
	for _, a := range today.Accounts.All() {
		assert.Nil(t, a.Measured)
		for _, s := range a.Spells {
			assert.False(t, s.Flagged(), "that release would sign an incident")
		}
	}

	r.store.Finish()
	r.skip(24 * time.Hour)
	r.slots(3, 0)
	after := r.stated("", fromMs)
	require.Len(t, after.Servers, 2)
	assert.Equal(t, before.Servers[0].Sampling, after.Servers[0].Sampling)
	assert.Equal(t, 3, after.Servers[1].Sampling.Clean)
	assert.Equal(t, []api.Outage{{From: instant(fromMs), To: instant(fromMs + dayMs)}}, after.CountedEarlier)
}

func TestSharesAreOfTheTimeInWhichEachServerHadTheLabel(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("first", "second")
	both := map[string]attempt{"first": honest, "second": honest}
	r.check("first", honest)
	for _, step := range [][2]string{{"first", "acme"}, {"second", "acme"}, {"first", "other"}, {"first", "acme"}} {
		r.change(step[0], api.ServerChange{Labels: []string{step[1]}})
		r.rounds(10, both, 0)
	}
	text := wording.Text(r.stated("acme", fromMs))
	for _, want := range []string{
		`\nconfirmed +100.00% +1h `, `had the label, which is 75.00% of their time`,
		`first +by the start +2027-01-01 00:20:00 +75.00% +100.00%\nfirst +2027-01-01 00:30:00 +- *\nsecond +2027-01-01 00:10:00 +- +75.00% +100.00%`,
	} {
		assert.Regexp(t, want, text)
	}
}

func TestAStatementSaysWhoseEachBorderIsAndWhereItLies(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", honest)
	r.delayUnder(44)
	statement := r.stated("", fromMs)
	require.Len(t, statement.Borders, 2)
	shared, own := statement.Borders[0], statement.Borders[1]
	assert.Equal(t, []api.BorderOwner{api.SharedBorder, api.TenantsBorder}, []api.BorderOwner{shared.Owner, own.Owner})
	assert.Regexp(t, `Border +US-CO is the tenant's own border, whatever its name, and lies within [45]\d\d km of latitude 40`, wording.Text(statement))

	r.serve(interval)
	require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		return catalog.PutRegion(tx, catalog.RegionID(cobalt, denver.Region), r.colorado.Region, instant(r.NowMs()))
	}))
	assert.Equal(t, statement.Borders, r.stated("", fromMs).Borders, "a later upload rewrites nothing")
}

func TestAFirstJoinIsNoChangeOfKey(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	_, err := r.tenant.Enrol(t.Context(), []api.Server{{Name: "a", Placement: denver}})
	require.NoError(t, err)
	for _, key := range []string{"first", "second"} {
		r.serve(interval)
		r.change("a", api.ServerChange{Key: r.key(key).Public().String()})
	}
	r.serve(interval)
	edits := r.stated("", fromMs).Edits
	require.Len(t, edits, 2)
	assert.Equal(t, "[join] [key]", fmt.Sprint(edits[0].Changed, edits[1].Changed))
}

func TestNoEditHidesARunOfSlotsThatWereNotClean(t *testing.T) {
	for name, edit := range map[string]func(*rig){
		"site":     func(r *rig) { r.change("db", api.ServerChange{Site: "Denver 2"}) },
		"interval": func(r *rig) { r.change("db", api.ServerChange{IntervalSeconds: 62}) },
		"position": func(r *rig) {
			r.change("db", api.ServerChange{Position: &api.Point{Lat: denver.Position.Lat + 0.001, Lon: denver.Position.Lon}})
		},
		"label": func(r *rig) {
			r.change("db", api.ServerChange{Labels: []string{}})
			r.fail(time.Millisecond)
			r.change("db", api.ServerChange{Labels: []string{"acme"}})
		},
	} {
		for unclean, runs := range map[int]int{14: 0, 24: 1} {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("db")
			r.change("db", api.ServerChange{Data: commitment(1).String(), Labels: []string{"acme"}})
			r.answerSlot(r.slot(0))
			r.skip(time.Duration(unclean/2) * interval / 2)
			edit(r)
			r.skip(time.Duration(unclean/2) * interval / 2)
			r.answerSlot(r.slot(0))
			r.skip(time.Second)
			statement := r.stated("acme", fromMs)
			require.Len(t, statement.Servers, 2, name)
			assert.Regexp(t, fmt.Sprintf(`18 slots in a row that were not clean +%d\n`, runs), wording.Text(statement), name)
			assert.Zero(t, statement.Servers[0].Sampling.UncleanRuns, name)
			assert.Equal(t, runs, statement.Servers[1].Sampling.UncleanRuns, name)
		}
	}
}

func TestAProofThatAnEditHasEndedIsNotSignedAsACheckThatProvedNothing(t *testing.T) {
	lengthen := func(r *rig) { r.change("a", api.ServerChange{IntervalSeconds: 3600}) }
	for name, c := range map[string]struct {
		check  attempt
		edit   func(*rig)
		state  api.ServerState
		lasted time.Duration
	}{
		"rejected, and a new border":       {casper, func(r *rig) { r.draw(1) }, api.StateOutside, interval},
		"rejected, and a longer interval":  {casper, lengthen, api.StateOutside, 2 * interval},
		"confirmed, and a longer interval": {honest, lengthen, api.StateConfirmed, 2 * interval},
	} {
		r := newRig(t)
		fromMs := r.NowMs()
		r.enrol("a")
		r.check("a", c.check)
		r.serve(interval)
		c.edit(r)
		r.serve(9 * interval)
		want := map[api.ServerState]int64{c.state: c.lasted.Milliseconds(), api.StateSilent: (10*interval - c.lasted).Milliseconds()}
		assert.Equal(t, want, r.stated("", fromMs).StateMs, name)
	}
}

func TestWithdrawingABorderLeavesWhatAStatementSaysOfIt(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.delayUnder(44)
	before := r.stated("", fromMs).Borders
	require.NotNil(t, before[0].Within)
	r.draw(0)
	assert.Equal(t, before, r.stated("", fromMs).Borders)
}

func TestOneLyingWitnessGivesNoBoundToARowThatIsNeverConfirmed(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.answerSlot(r.anchoredAt(1))
	r.change("db", api.ServerChange{IntervalSeconds: 62})
	for slot := range 60 {
		away := r.slotWithOneClean(slot % len(r.colorado.Verifiers))
		away.access = 20 * time.Millisecond
		r.enterSlot()
		require.Equal(t, api.Inconclusive, r.check("db", away))
	}
	rows := r.stated("", fromMs).Servers
	sampling := rows[len(rows)-1].Sampling
	require.Positive(t, sampling.Clean)
	assert.Equal(t, 100, sampling.UnnoticedPercent)
}

func TestALongerIntervalBringsNoCheckBack(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("a")
	r.check("a", internet)
	r.serve(3 * interval)
	r.change("a", api.ServerChange{IntervalSeconds: 3600})
	r.serve(interval)
	assert.Equal(t, 2*interval.Milliseconds(), r.stated("", fromMs).StateMs[api.StateUnprovable])
}

// slotWithOneClean has slow answers at every other verifier.
func (r *rig) slotWithOneClean(verifier int) attempt {
	a := r.slot(uint8(dataproof.Near.Probes))
	slow := a.lie
	a.lie = func(i int, report *wire.Report) {
		if slow(i, report); i == verifier {
			report.Slow = 0
		}
	}
	return a
}

func TestNoVerifierStandsInForOneThatHasFailedByTheSubmission(t *testing.T) {
	// judges returns the verifiers that can make a slot clean while one is down.
	judges := func(down int) (found []int) {
		for lucky := range newRig(t).colorado.Verifiers {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("db")
			r.setData("db", commitment(1).String())
			anchored := r.slot(0)
			anchored.lie = func(_ int, report *wire.Report) { report.Data, report.Limit = true, time.Second }
			r.answerSlot(anchored)
			a := r.slotWithOneClean(lucky)
			if down >= 0 {
				a.lost = append(make([]api.Discard, down), api.DiscardDown)
			}
			r.answerSlot(a)
			r.skip(time.Second)
			if r.stated("", fromMs).Servers[0].Sampling.Clean > 0 {
				found = append(found, lucky)
			}
		}
		return found
	}
	fixed := judges(-1)
	require.Len(t, fixed, 2)
	assert.Equal(t, fixed[1:], judges(fixed[0]))
}

func TestAnEarlierReleasesBoundDoesNotCoverTimeWhoseSlotsNobodyCounted(t *testing.T) {
	r := newRigOn(t, catalogtest.NewAt(version.V3))
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(1, 0)
	require.NoError(t, r.follow(t.Context(), cobalt, func(f *fold, _ ledger.Head) error {
		s := serversOf(r.Catalog.Snapshot(), cobalt)["db"]
		a := f.Today.Accounts.Get(s.version())
		a.Slots.Counted = 576 // It is now as release 0.7.0 leaves it.
		a.Spells = slices.DeleteFunc(a.Spells, func(s spell) bool { return s.Ms == 0 })

		var earlier history
		earlier.add(s.version(), a, &f.Today, func(c state.Citation) state.Citation { return c })
		earlier.parts[0].know(s)
		assert.Equal(t, &api.Sampling{Slots: 576, UnnoticedPercent: 1}, earlier.rows()[0].Sampling)
		f.flush(s)
		return nil
	}))
	r.slots(30, 4)
	want := &api.Sampling{Slots: 576, UnnoticedPercent: 50}
	assert.Equal(t, want, r.stated("", fromMs).Servers[0].Sampling)
	r.store.Finish()
	r.skip(24 * time.Hour)
	assert.Equal(t, want, r.stated("", fromMs).Servers[0].Sampling, "once the day is stored")
}

// anchoredAt is a slot with slow answers at every verifier, after which one of them is the best anchor.
func (r *rig) anchoredAt(verifier int) attempt {
	a := r.slot(1)
	slow := a.lie
	a.lie = func(i int, report *wire.Report) {
		if slow(i, report); i == verifier {
			report.Limit = time.Second
		}
	}
	return a
}

func TestReportsThatWereHeldIntoTheNextSlotDoNotChooseItsWitnesses(t *testing.T) {
	// judges returns the verifiers that can make a slot clean, if the slot before it would make each the best anchor.
	judges := func(held time.Duration) (found []int) {
		for lucky := range newRig(t).colorado.Verifiers {
			r := newRig(t)
			fromMs := r.NowMs()
			r.enrol("db")
			r.setData("db", commitment(1).String())
			r.answerSlot(r.anchoredAt(0))

			r.enterSlot()
			r.skip(interval/2 - 5*time.Second)
			before, issuedMs := r.anchoredAt(lucky), r.NowMs()-state.LeadMs
			terms := before.terms
			before.terms = func(t *challenge.Terms) { terms(t); t.IssuedMs = issuedMs }
			r.skip(held)
			require.Equal(t, api.Confirmed, r.check("db", before))
			r.skip(10*time.Second - held)
			r.check("db", r.slotWithOneClean(lucky))
			r.skip(time.Second)
			if r.stated("", fromMs).Servers[0].Sampling.Clean > 0 {
				found = append(found, lucky)
			}
		}
		return found
	}
	require.Greater(t, len(judges(0)), 2, "in time, a confirmation names the next witnesses")
	assert.Equal(t, []int{0}, judges(9*time.Second))
}

func TestAServerWithNoWitnessesHasNoCleanSlot(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	for clean := range 2 {
		r.answerSlot(r.slot(0)) // The host may have asked until its lucky verifiers were the nearest that were picked.
		r.skip(time.Second)
		assert.Equal(t, clean, r.stated("", fromMs).Servers[0].Sampling.Clean)
	}
}
