package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// afterABacklog returns a leader's bank that served 2,000 a second, and is limited behind a queue of two seconds.
func afterABacklog(t *testing.T) *played {
	t.Helper()
	p := carrying(1000)
	p.Shared = true
	backlog := behind(claimOf(1000, 0, 1000, 2*time.Second), 2*time.Second)
	require.Positive(t, p.play(3*time.Second, backlog, backlog).Budget)
	return p
}

func TestADelayDoesNotLowerTheBudgetOfALoadThatFitted(t *testing.T) {
	p, delayed := afterABacklog(t), claimOf(1000, 1000, 1000, 130*ms)
	p.slack.spent = mostSlack
	assert.Greater(t, p.play(2*p.Step, delayed, delayed).Budget, 1000.0)
}

func TestADelayDoesNotBringALimitBack(t *testing.T) {
	p, delayed := afterABacklog(t), claimOf(1000, 1000, 1000, 130*ms)
	p.play(3*time.Second, delayed, delayed)
	for range 200 {
		require.Zero(t, p.play(p.Step, delayed, delayed).Budget)
	}
}

func TestTheRepeatsThatEndABacklogLowerNoCapacity(t *testing.T) {
	p, repeats := afterABacklog(t), claimOf(1000, 10, 50, 2*time.Second)
	repeats.Open = 1000
	p.play(time.Second, repeats, repeats)
	calm := claimOf(1000, 50, 50, 2*ms)
	assert.Greater(t, p.play(2*p.Step, calm, calm).Budget, 1000.0)
}

func TestChallengesThatASlowLeaderLeftOutAreNoSlowProvers(t *testing.T) {
	p, slow := afterABacklog(t), behind(claimOf(1000, 200, 200, time.Second), time.Second)
	slow.Out = 600
	p.play(2*time.Second, slow, slow)
	require.Less(t, p.capacity, 500.0)
	assert.False(t, p.forecast.ahead)
}

func TestTheNextLeaderTriesTheBestCapacity(t *testing.T) {
	slow := behind(claimOf(1000, 200, 200, time.Second), time.Second)
	last := afterABacklog(t).play(2*time.Second, slow, slow)
	assert.Greater(t, NewBank(Ledger).Claim(0, 0, claimOf(2000, 200, 200, 2*ms).After(last)).Budget, 1900.0)
}

func TestADelayAsLongAsTheAimBecomesTheFloor(t *testing.T) {
	delayed := claimOf(1400, 1000, 1000, hopefulAim)
	assert.Equal(t, hopefulAim, afterABacklog(t).play(3*time.Second, delayed, delayed).Floor)
}

func TestABudgetWithNoSlackClimbsWhenItsQueueDoesNotCome(t *testing.T) {
	flood := claimOf(5000, 1000, 1000, 2*ms)
	assert.InEpsilon(t, 1500, afterABacklog(t).play(2*time.Second, flood, flood).Budget, 0.01)
}

func TestAQueueThatWouldBeLateStopsAsksHoweverSlowTheProvers(t *testing.T) {
	p, slow := afterABacklog(t), behind(claimOf(1000, 1000, 1000, time.Second), time.Second)
	slow.Out, slow.Lag = 10_000, 3*time.Second
	p.play(time.Second, slow, slow)
	assert.Less(t, p.budget, float64(LeastBudget))
}
