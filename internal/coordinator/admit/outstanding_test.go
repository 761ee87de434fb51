package admit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

// longest is the longest time from a submission to its verdict.
func (f *flow) longest() time.Duration { return slices.Max(slices.Concat(f.delays[:]...)) }

func TestARushOfSlowProversIsHeldToWhatCanBeServed(t *testing.T) {
	for name, s := range map[string]sim{
		"a thin link":     {link: 600, coordinators: 2, hold: 10 * time.Second},
		"a wider one":     {link: 2000, coordinators: 1, hold: 10 * time.Second},
		"a far ledger":    {link: 2000, distance: 80 * ms, hold: 3 * time.Second},
		"a new leader":    {link: 2000, hold: 10 * time.Second, pauses: []span{{3 * time.Second, 400 * ms}}},
		"one core":        {cores: 1500, coordinators: 1, hold: 10 * time.Second},
		"submitted apart": {link: 2000, coordinators: 2, hold: 10 * time.Second, apart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			large, small := s.beside([][2]float64{{0, 0}, {1, 5000}, {25, 5000}, {25, 0}, {35, 0}})
			served := (sum(large.good, 0, 25) + sum(small.good, 0, 25)) / 25 / (s.link + s.cores)
			t.Logf("served %.2f of the capacity, longest wait %v", served, large.longest())
			assert.Less(t, large.longest(), 2*time.Second)
			assert.Equal(t, sum(large.admitted, 0, 25), sum(large.good, 0, 25), "a check that got a challenge finishes")
			assert.Greater(t, served, 0.95)
			assert.Greater(t, small.admittedShare(0, 35), 0.99)
			assert.Equal(t, 1.0, small.admittedShare(26, 35))
			assert.Zero(t, s.elections)
		})
	}
}

func TestSlowProversAreHeldToWhatAStarvedCoordinatorHasShown(t *testing.T) {
	s := sim{cores: 800, taken: 0.85, coordinators: 1, hold: 10 * time.Second}
	large, _ := s.beside([][2]float64{{0, 0}, {1, 5000}, {25, 5000}, {25, 0}, {35, 0}})
	t.Log(large.admitted[:25], large.longest())
	assert.Less(t, large.longest(), 3*time.Second)
	assert.Greater(t, sum(large.good, 0, 25)/25, 0.75*s.cores)
}

func TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges(t *testing.T) {
	t.Parallel()
	for _, s := range []sim{{}, {link: 24000, cores: 12000, distance: 24 * ms}} {
		s.coordinators, s.hold = 2, 8*time.Second
		large, _ := s.beside(steady(0, 15, 18000))
		assert.Equal(t, 1.0, large.admittedShare(0, 15))
	}
}

func TestSlowProversCannotOutlastTheirChallengesUntilAnUpgradeIsFinished(t *testing.T) {
	s := sim{link: 2000, coordinators: 1, hold: 10 * time.Second, ungranted: true}
	large, _ := s.beside([][2]float64{{0, 0}, {1, 5000}, {30, 5000}})
	t.Log(large.admitted[:30], large.p99(0, 41))
	assert.Less(t, large.p99(0, 41), api.ChallengeLife-s.hold*3/2, "a check that got a challenge finishes in its life")
}

func TestOnlySlowProversCauseARehearsal(t *testing.T) {
	for hold, rehearsed := range map[time.Duration]bool{0: false, 300 * ms: false, 3 * time.Second: true} {
		s := sim{link: 30000, hold: hold}
		s.beside([][2]float64{{0, 100}, {1, 100}, {2, 1000}, {4, 1000}, {6, 12000}, {8, 12000}})
		assert.Equal(t, rehearsed, s.dummies > 0, hold)
		assert.Less(t, s.dummies, 2*12000, "it ends once the demand has been served")
	}
}

func TestChallengesThatAreNeverSubmittedDoNotHoldATenantBackForGood(t *testing.T) {
	s := sim{link: 1000, coordinators: 1, abandoned: 1}
	large, _ := s.beside(steady(0, 155, 2000))
	t.Log(large.admitted, s.dummies)
	assert.Equal(t, 1.0, large.admittedShare(58, 155))
}

func TestChallengesThatAreNeverSubmittedHoldNoOtherTenantBack(t *testing.T) {
	for name, s := range map[string]sim{"the ledger": {link: 2000, coordinators: 1}, "three coordinators": {link: 2000}, "the cores": {cores: 4000, coordinators: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			leaving := &flow{tenant: "eastline", rate: steady(5, 60, 5000), abandons: true}
			prompt := &flow{tenant: "northline", rate: steady(0, 60, 1600)}
			s.seconds, s.flows = 60, []*flow{leaving, prompt}
			s.run()
			t.Log(prompt.admitted[:60], leaving.admitted[:60])
			assert.Greater(t, prompt.admittedShare(0, 60), 0.99)
		})
	}
}

func TestSlowProversGetTheirShareBesideAPromptTenant(t *testing.T) {
	for _, rate := range []float64{1600, 5000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			slow := &flow{tenant: "eastline", rate: steady(5, 45, 5000), hold: 10 * time.Second}
			prompt := &flow{tenant: "northline", rate: steady(0, 60, rate)}
			s := sim{link: 2000, seconds: 60, flows: []*flow{slow, prompt}}
			s.run()
			t.Log(slow.longest(), prompt.longest(), prompt.verdicts[:60], slow.verdicts[:60], slow.admitted[:45])
			assert.Less(t, max(slow.longest(), prompt.longest()), 2*time.Second)
			assert.Greater(t, sum(slow.verdicts, 20, 50)/30, 0.4*s.link)
			assert.Greater(t, sum(prompt.verdicts, 20, 50)/30, 0.4*s.link)
			assert.Greater(t, (sum(slow.verdicts, 20, 50)+sum(prompt.verdicts, 20, 50))/30, 0.95*s.link)
		})
	}
}

// issue gives a tenant challenges at a rate, and submits none.
func issue(c *Controller, now *time.Duration, tenant string, rate, seconds int) {
	for range rate * seconds {
		*now += time.Second / time.Duration(rate)
		Place(c, tenant, []Verifier{})
	}
}

func TestOneBurstOfLapsedChallengesExcusesOnlyAsManyAgain(t *testing.T) {
	const burst = 5000
	c, now := stopped()
	issue(c, now, "slow", burst, 1)
	issue(c, now, "slow", 1, int(lifeSeconds)+1)
	issue(c, now, "slow", 10000, 10)
	assert.GreaterOrEqual(t, c.out.out, 100_000-burst)
	*now += api.ChallengeLife
	issue(c, now, "other", 1, 1)
	assert.NotContains(t, c.out.tabs, "slow")
	assert.Equal(t, 1, c.out.out)
}

func TestChallengesThatLapseDoNotMakeALongerRouteRefuseAsks(t *testing.T) {
	t.Parallel()
	s := sim{coordinators: 1, abandoned: 0.2, trouble: trouble{span: span{35 * time.Second, 5 * time.Second}, delay: 100 * ms}}
	large, _ := s.beside(steady(0, 40, 6000))
	assert.Equal(t, 1.0, large.admittedShare(31, 40))
}

func TestASuddenLoadIsNotRefusedForChallengesThatWillNotComeBackHere(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]sim{"half of the provers leave": {abandoned: 0.5}, "they submit at another coordinator": {apart: true}} {
		s.coordinators = 2
		large, _ := s.beside(steady(0, 15, 18000))
		assert.Equal(t, 1.0, large.admittedShare(0, 15), name)
	}
}

func TestAHedgedAsksLoserReleasesItsSaveWithinTwoSeconds(t *testing.T) {
	c, now := stopped()
	reserved := func() int {
		c.out.advance(*now)
		tab := c.out.tabs["hedges"]
		return tab.issued - tab.submitted - tab.idle
	}
	for range 2100 {
		Place(c, "hedges", []Verifier{})
	}
	for range 2000 {
		c.Submitted("hedges", 0)
	}
	assert.Equal(t, 100, reserved())
	*now += time.Second
	reserved()
	*now += time.Second
	assert.Zero(t, reserved())
}

// The ledger is promised to slow provers for as long as they take, and the other tenant must wait for its share.
func TestAPromptRushDoesNotQueueOnTopOfSlowProvers(t *testing.T) {
	t.Parallel()
	slow := &flow{tenant: "eastline", rate: steady(0, 50, 5000), hold: 10 * time.Second}
	prompt := &flow{tenant: "northline", rate: steady(20, 50, 5000)}
	s := sim{link: 2000, seconds: 50, distance: 24 * ms, flows: []*flow{slow, prompt}}
	s.run()
	t.Log(slow.longest(), prompt.longest(), prompt.verdicts[:50], slow.verdicts[:50])
	assert.Less(t, max(slow.longest(), prompt.longest()), 1200*ms)
	assert.Greater(t, sum(prompt.verdicts, 40, 50)/10, 0.35*s.link)
	assert.Greater(t, (sum(slow.verdicts, 20, 50)+sum(prompt.verdicts, 20, 50))/30, 0.9*s.link)
}
