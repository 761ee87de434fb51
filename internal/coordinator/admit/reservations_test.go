package admit

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/ledger/credit"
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
	large, small := s.beside([][2]float64{{0, 0}, {1, 5000}, {30, 5000}})
	t.Log(large.admitted[:30], large.p99(0, 41))
	assert.Less(t, large.p99(0, 41), 4*time.Second, "a check that got a challenge finishes in its life")
	assert.Less(t, small.p99(0, 41), 300*ms)
	assert.Equal(t, 1.0, small.admittedShare(0, 30))
}

func TestASuddenLoadThatFitsIsNotRefusedForItsUnsubmittedChallenges(t *testing.T) {
	s := sim{coordinators: 2, hold: 8 * time.Second}
	large, _ := s.beside(steady(0, 15, 18000))
	assert.Equal(t, 1.0, large.admittedShare(0, 15))
}

func TestOnlyTheTenantWithTooManyChallengesOutIsHeldBack(t *testing.T) {
	const ceiling = 1000
	c, now := stopped()
	c.own[0].read = func(time.Duration, float64, int) credit.Allowance { return credit.Allowance{Ceiling: ceiling} }
	assert.Equal(t, 2*ceiling, issue(c, now, "slow", 2*ceiling, 1))
	assert.InDelta(t, 2*ceiling, issue(c, now, "slow", 5000, 2), api.MaxBatch)
	assert.Equal(t, 1500, issue(c, now, "other", 1500, 1))
	for range 5 * ceiling {
		c.Submitted("slow", 2*time.Second)
	}
	assert.Equal(t, 1500, issue(c, now, "slow", 1500, 1), "its challenges have come back")
}

func TestChallengesThatAreNeverSubmittedStarveNobody(t *testing.T) {
	t.Parallel()
	leaves := &flow{tenant: "leaves", rate: steady(0, 25, 10000), leaves: true}
	honest := &flow{tenant: "northline", rate: steady(0, 25, 1500)}
	(&sim{seconds: 25, link: 2000, flows: []*flow{leaves, honest}}).run()
	t.Log(leaves.admitted[:25], honest.p99(0, 25))
	assert.Equal(t, 1.0, honest.goodShare(0, 25))
	assert.Less(t, honest.p99(0, 25), 300*ms)
}

func TestReservationsLapse(t *testing.T) {
	c, now := stopped()
	assert.Equal(t, 2000*65, issue(c, now, "leaves", 2000, 65))
	*now += api.ChallengeLife
	issue(c, now, "other", 1, 1)
	assert.NotContains(t, c.reserved.tabs, "leaves")
	assert.Equal(t, 1, c.reserved.total)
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
