package admit

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
	"regioncheck/internal/protocol/beat"
)

// overload is the rate of the large tenant in scenarios/overload.json.
var overload = [][2]float64{{0, 3000}, {10, 3000}, {12, 54000}, {30, 54000}, {31, 3000}, {50, 3000}}

func TestOverload(t *testing.T) {
	for _, capacity := range []float64{5000, 10000, 20000} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			t.Parallel()
			five := models(5, capacity)
			large := &flow{tenant: "northline", rate: overload, verifiers: five}
			small := &flow{tenant: "eastline", rate: steady(0, 50, 100), verifiers: five}
			(&sim{seed: 7, seconds: 50, fleet: five, flows: []*flow{large, small}}).run()

			best, held := float64(slices.Max(large.good[:])), sum(large.good, 12, 30)/18
			served := sum(large.good, 10, 31) / sum(large.admitted, 10, 31)
			t.Logf("best second %.0f, held %.0f, worst second %d, served %.4f of those admitted, small tenant %.4f",
				best, held, slices.Min(large.good[12:30]), served, small.goodShare(0, 50))
			assert.GreaterOrEqual(t, held, 0.9*best)
			assert.GreaterOrEqual(t, held, 0.8*capacity)
			assert.GreaterOrEqual(t, served, 0.95)
			assert.GreaterOrEqual(t, small.goodShare(10, 31), 0.99)
			assert.Equal(t, 1.0, large.goodShare(0, 10))
			assert.Equal(t, 1.0, large.goodShare(32, 50), "normal a second after the peak")

			refused := sum(large.asked, 0, 50) - sum(large.admitted, 0, 50)
			require.Len(t, large.waits, retrySpread)
			for wait, n := range large.waits {
				assert.InEpsilon(t, refused/retrySpread, n, 0.05, "Retry-After %v", wait)
			}
		})
	}
}

func TestAWanderingCapacityIsFollowedWithoutSwinging(t *testing.T) {
	five := models(5, 9000)
	for _, m := range five {
		m.wander = 0.04
	}
	flood := &flow{tenant: "northline", rate: overload, verifiers: five}
	(&sim{seed: 7, seconds: 30, fleet: five, flows: []*flow{flood}}).run()
	worst, best := float64(slices.Min(flood.good[12:30])), float64(slices.Max(flood.good[12:30]))
	t.Logf("worst second %.0f, best %.0f", worst, best)
	assert.GreaterOrEqual(t, worst, 0.9*best)
	assert.GreaterOrEqual(t, worst, 0.8*9000)
}

func TestAFloodFromIdleIsHeldWithinASecond(t *testing.T) {
	five := models(5, 10000)
	flood := &flow{tenant: "northline", rate: steady(2, 8, 100000), verifiers: five}
	(&sim{seed: 1, seconds: 8, fleet: five, flows: []*flow{flood}}).run()
	t.Log("good", flood.good[2:8], "admitted", flood.admitted[2:8])
	for second := 3; second < 8; second++ {
		assert.Greater(t, flood.good[second], 7500)
		assert.InEpsilon(t, flood.admitted[second], flood.good[second], 0.05)
	}
}

func TestLoadThatFitsIsNotRefused(t *testing.T) {
	five := models(5, 22000)
	peak := &flow{tenant: "northline", rate: [][2]float64{{0, 400}, {5, 18000}, {20, 18000}}, verifiers: five}
	(&sim{seed: 4, seconds: 20, fleet: five, flows: []*flow{peak}}).run()
	assert.GreaterOrEqual(t, peak.goodShare(0, 20), 0.999)
}

// cobalt has 9,000 servers ask in the same two seconds, a sixth of them through
// Sydney's few verifiers. Another tenant is overloading those of the last flow.
func cobalt(capacity float64, retries bool, seconds int) []*flow {
	fleet := models(18, capacity)
	flows := []*flow{
		{tenant: "cobalt", rate: steady(5, 7, 750), verifiers: fleet[:6], retries: retries},
		{tenant: "cobalt", rate: steady(5, 7, 1750), verifiers: fleet[6:12], retries: retries},
		{tenant: "cobalt", rate: steady(5, 7, 2000), verifiers: fleet[12:], retries: retries},
		{tenant: "northline", rate: steady(0, float64(seconds), 3*capacity), verifiers: fleet[12:]},
	}
	(&sim{seed: 3, seconds: seconds, fleet: fleet, flows: flows}).run()
	return flows[:3]
}

func TestServersThatAskAtOnceAreServedAtOnce(t *testing.T) {
	for _, f := range cobalt(10000, false, 10) {
		assert.Empty(t, f.waits, "refusals")
		assert.Equal(t, 1.0, f.goodShare(0, 10))
	}
}

func TestTooManyServersToServeAtOnceAreSpreadOut(t *testing.T) {
	for _, f := range cobalt(1000, true, 40) {
		t.Logf("served %.4f, refusals %v", f.goodShare(0, 40), f.waits)
		assert.Equal(t, sum(f.asked, 0, 40), sum(f.admitted, 0, 40))
		assert.GreaterOrEqual(t, f.goodShare(0, 40), 0.95)
	}
}

func TestALoopingSubjectStarvesNobody(t *testing.T) {
	five := models(5, 5000)
	loop := &flow{tenant: "northline", subject: "loop", rate: steady(0, 10, 50000), verifiers: five}
	same := &flow{tenant: "northline", rate: steady(0, 10, 2000), verifiers: five}
	other := &flow{tenant: "eastline", subject: "loop", rate: steady(0, 10, 100), verifiers: five}
	(&sim{seed: 5, seconds: 10, fleet: five, flows: []*flow{loop, same, other}}).run()
	assert.InEpsilon(t, 3*200, sum(loop.admitted, 1, 10)/9, 0.01)
	assert.Equal(t, 1.0, same.goodShare(1, 10))
	assert.Equal(t, 1.0, other.goodShare(1, 10), "another tenant's subject of the same name is another subject")
}

func TestAFullTownDoesNotTurnAwayTheRestOfItsRegion(t *testing.T) {
	fleet := models(12, 5000)
	hot := &flow{tenant: "northline", rate: steady(0, 10, 30000), verifiers: fleet[:6]}
	rest := &flow{tenant: "northline", rate: steady(0, 10, 1000), verifiers: fleet[6:]}
	(&sim{seed: 6, seconds: 10, fleet: fleet, flows: []*flow{hot, rest}}).run()
	t.Logf("the rest: %.4f", rest.goodShare(0, 10))
	assert.GreaterOrEqual(t, rest.goodShare(0, 10), 0.99)
}

func stopped() (*Controller, *time.Duration) {
	now, idle := new(time.Duration), func() meter.Reading { return meter.Reading{} }
	return New(Config{Now: func() time.Duration { return *now }, Cores: idle, Ledger: idle, RepeatRate: 100}), now
}

// fixed is a resource that always grants the same.
type fixed credit.Grant

func (f fixed) grant(time.Duration, use) (credit.Grant, bool) { return credit.Grant(f), false }

func (l *limiter) fix(now time.Duration, budget float64) {
	l.resource = fixed{Budget: budget}
	l.divide(now, credit.Grant{Budget: budget}, nil)
}

func TestASubjectIsToldHowLongToWait(t *testing.T) {
	c, now := stopped()
	ask := func(subject string) Refusal { return c.Admit("northline", subject, 1.0/60) }
	for range subjectBurst {
		require.False(t, ask("slow").Refused())
	}
	for i := range 4 * subjectSets * subjectWays {
		require.False(t, ask(strconv.Itoa(i)).Refused(), "a crowd is not refused in its place")
	}
	refusal := ask("slow")
	require.Equal(t, SubjectLimit, refusal.Cause, "nor does a crowd free it")
	*now += refusal.RetryAfter
	require.False(t, ask("slow").Refused())
}

func TestAFloodOfBatchesIsRefusedUndecoded(t *testing.T) {
	c, now := stopped()
	admitted := 0
	for ; *now < time.Second; *now += ms {
		c.own[1].fix(*now, 4000)
		if c.Full("northline", 20).Refused() {
			continue
		}
		for range 20 {
			admitted++
			require.False(t, c.Admit("northline", strconv.Itoa(admitted), 200).Refused())
		}
	}
	assert.InEpsilon(t, 4000, admitted, 0.05)
}

func TestAQueueIsNotTakenForSlowChecks(t *testing.T) {
	c, _ := stopped()
	c.Submitted("northline", time.Hour)
	c.own[1].Wait = time.Second
	c.Submitted("northline", time.Hour)
	assert.Equal(t, longestLag/lagChecks, c.lags.felt())
}

func TestMemoryDoesNotGrowWithPastTenants(t *testing.T) {
	c, now := stopped()
	full := []*model{{heard: beat.Status{Busy: 1}}}
	for i := range 100000 {
		*now += time.Millisecond
		tenant := strconv.Itoa(i / 100)
		require.False(t, c.Admit(tenant, strconv.Itoa(i), 200).Refused())
		Place(c, tenant, full)
		c.Submitted(tenant, 0)
	}
	require.Less(t, len(c.own[0].accounts), 30)
	require.Less(t, len(c.verifiers[full[0]].accounts), 30)
}

func TestAddressesThatRepeatTooMuchAreHeldBackAlone(t *testing.T) {
	for floods, want := range map[int]float64{1: 100, 2: 200, 20: 200} {
		c, now := stopped()
		allowed := 0.0
		for ; *now < 8*time.Second; *now += ms {
			for address := range floods {
				if c.Repeat(strconv.Itoa(address)) && *now >= 4*time.Second {
					allowed++
				}
			}
			if *now%(200*ms) == 0 {
				require.True(t, c.Repeat("modest"), "beside %d floods, at %v", floods, *now)
			}
		}
		assert.InEpsilon(t, 0.9*want, allowed/4, 0.15, floods)
	}
}

func BenchmarkAdmitAndPlace(b *testing.B) {
	c, _ := stopped()
	six := models(6, 1)
	for i := 0; b.Loop(); i++ {
		c.Admit("northline", strconv.Itoa(i), 200)
		Place(c, "northline", six)
	}
}

func TestAVerifierIsNotLimitedForWhatItRefusedLongAgo(t *testing.T) {
	for span, limited := range map[time.Duration]bool{beat.Interval: true, 7 * time.Second: false} {
		c, now := stopped()
		one := models(1, 1)
		Place(c, "northline", one)
		*now, one[0].heard = span, beat.Status{Clock: span, Exchanges: 1000, Refused: 100, Busy: 0.3}
		assert.Equal(t, limited, c.Load(VerifiersBusy).Budget > 0, span)
	}
}

func TestALowSubjectRateEndsWhenItIsRaised(t *testing.T) {
	c, _ := stopped()
	for range subjectBurst {
		require.False(t, c.Admit("northline", "grace", 0.01).Refused())
	}
	require.True(t, c.Admit("northline", "grace", 0.01).Refused())
	for range 200 {
		require.False(t, c.Admit("northline", "grace", 200).Refused())
	}
	assert.True(t, c.Admit("northline", "grace", 200).Refused())
}

func TestATenantUnderItsShareGetsWholeBatches(t *testing.T) {
	const seconds = 40
	// It returns how many of the small tenant's asks a second were admitted, beside a flood.
	admitted := func(budget float64, every time.Duration) (perSecond float64) {
		c, now := stopped()
		for ; *now < seconds*time.Second; *now += ms {
			c.own[0].fix(*now, budget)
			c.Admit("greedy", now.String(), 200)
			if *now%every != time.Second%every || c.Full("small", api.MaxBatch).Refused() {
				continue
			}
			for i := range api.MaxBatch {
				if !c.Admit("small", strconv.Itoa(i), 200).Refused() {
					perSecond++
				}
			}
		}
		return perSecond / seconds
	}
	assert.Equal(t, api.MaxBatch/2.0, admitted(500, 2*time.Second))
	assert.Equal(t, api.MaxBatch*2.0, admitted(500, 500*ms))
	assert.Less(t, admitted(10, 2*time.Second), 13.0, "pauses between batches earn no more than the rate")
}

func TestASmallTenantsBatchFitsOnAFullVerifier(t *testing.T) {
	c, now := stopped()
	five, asked, refused := models(5, 500), 0, 0
	for ; *now < 20*time.Second; *now += ms {
		for _, m := range five {
			c.limiterOf(m).fix(*now, m.capacity)
		}
		if Place(c, "greedy", five); *now%(2*time.Second) != time.Second {
			continue
		}
		for range api.MaxBatch {
			asked++
			if _, refusal := Place(c, "small", five); refusal.Refused() {
				refused++
			}
		}
	}
	assert.Zero(t, refused, "of %d asks, which are far under the tenant's share", asked)
}

func TestAVerifiersHiccupIsNotTakenForItsCapacity(t *testing.T) {
	for lasts, limited := range map[time.Duration]bool{2 * beat.Interval: false, time.Second: true} {
		c, now := stopped()
		one, refused := models(1, 1), 0
		for heard := &one[0].heard; *now < 7*time.Second; *now += ms {
			if _, refusal := Place(c, "northline", one); refusal.Refused() {
				refused++
			} else if (span{5 * time.Second, lasts}).has(*now) && *now%(2*ms) == 0 {
				heard.Refused++
			} else {
				heard.Exchanges++
			}
			heard.Clock, heard.Busy = *now, 0.4
		}
		assert.Equal(t, limited, refused > 0, "it turns provers away for %v, and %d asks are refused", lasts, refused)
	}
}

func TestOneSlowBeatThatTellsOfAHiccupSetsNoBudget(t *testing.T) {
	c, now := stopped()
	one := models(1, 1)
	for beats := range uint64(10) {
		*now += 350 * ms
		one[0].heard = beat.Status{Clock: *now, Exchanges: 100 * beats, Refused: beats / 9 * 20, Busy: 0.1}
		Place(c, "northline", one)
	}
	assert.Zero(t, c.Load(VerifiersBusy).Budget)
}
