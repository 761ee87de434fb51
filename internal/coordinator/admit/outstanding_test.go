package admit

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/base/meter"
)

// issue asks at a rate for some seconds, and returns how many challenges it got. It submits none.
func issue(c *Controller, now *time.Duration, tenant string, rate, seconds int) (issued int) {
	for i := range rate * seconds {
		*now += time.Second / time.Duration(rate)
		if !c.Full(tenant, 1).Refused() && !c.Admit(tenant, strconv.Itoa(i), 200).Refused() {
			Place(c, tenant, []Verifier{})
			issued++
		}
	}
	return issued
}

func TestARushOfSlowProversIsHeldToWhatTheLedgerCanSave(t *testing.T) {
	s := sim{link: 2000, coordinators: 1, hold: 10 * time.Second}
	large, _ := s.beside([][2]float64{{0, 0}, {1, 5000}, {30, 5000}})
	t.Log(large.admitted[:30], large.p99(0, 41))
	assert.Less(t, large.p99(0, 41), api.ChallengeLife-s.hold*3/2, "a check that got a challenge finishes in its life")
}

func TestOnlyTheTenantWithTooManyChallengesOutIsHeldBack(t *testing.T) {
	c, now := stopped()
	assert.Equal(t, leastOut, issue(c, now, "slow", leastOut/5, 5))
	assert.InDelta(t, 2*leastRush+api.MaxBatch, issue(c, now, "slow", 5000, 2), 2)
	assert.Equal(t, 5000, issue(c, now, "other", 5000, 1))
	for range leastOut {
		c.Submitted("slow", 5*time.Second)
	}
	assert.Equal(t, 5000, issue(c, now, "slow", 5000, 1), "its challenges have come back")
}

func TestATenantWithManyChallengesOutGetsWhatTheLedgerHasSaved(t *testing.T) {
	c, now := stopped()
	c.own[0].resource = fixed{Proven: 4000}
	assert.Equal(t, 100_000, issue(c, now, "slow", 5000, 20))
}

func TestChallengesThatAreNeverSubmittedDoNotHoldATenantBackForGood(t *testing.T) {
	c, now := stopped()
	issue(c, now, "leaves", 2000, 65)
	assert.Equal(t, 2000*90, issue(c, now, "leaves", 2000, 90))
	*now += api.ChallengeLife
	issue(c, now, "other", 1, 1)
	assert.NotContains(t, c.out.tabs, "leaves")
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

func TestOneBurstOfLapsedChallengesRaisesTheBoundOnlyByItsSize(t *testing.T) {
	const burst = 5000
	c, now := stopped()
	issue(c, now, "slow", burst, 1)
	issue(c, now, "slow", 1, int(lifeSeconds)+1)
	assert.Less(t, issue(c, now, "slow", 10000, 10), leastOut+2*burst)
}

func TestSavesThatTheLedgerWasMakingAlreadyAreNotTakenForATenants(t *testing.T) {
	c, now := stopped()
	c.ledger.read = func() meter.Reading { return meter.Reading{Total: 10000} }
	issue(c, now, "other", 1, int(lifeSeconds)+1)
	assert.Less(t, issue(c, now, "slow", 10000, 10), leastOut+10*leastRush)
}

// A client hedges at most one ask in twenty, and drops the challenge that comes second.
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
