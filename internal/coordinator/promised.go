package coordinator

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/cluster/catalog"
)

const (
	// pointTime is about the most that judging takes for each point of a shape. It stands in until a check has been timed.
	pointTime = 25 * time.Nanosecond
	// A shape's JudgeTime is a mean of about so many checks.
	timedChecks = 16
)

// promisedTime holds each account's intricate challenges to what its turns can judge. The turns show a backlog only once
// the provers submit, which is too late for a burst of asks. So each challenge is charged for its judging as it is issued,
// and an account may run longTurnWait ahead of its share. The zero value is ready, and is safe for concurrent use.
type promisedTime struct {
	accounts sync.Map // of *rate.Limiter, whose tokens are microseconds of CPU time
}

// limit returns an issuer that refuses a challenge whose submission could not be judged in time.
func (p *promisedTime) limit(issue issuer) issuer {
	return func(a *admitted) (*api.Challenge, error) {
		allowance := p.allowance(a.account)
		if allowance.Tokens() <= 0 {
			return nil, refuseIntricate()
		}
		issued, err := issue(a)
		if err == nil {
			allowance.ReserveN(time.Now(), min(int(judgeTime(a.shapes.largest()).Microseconds()), allowance.Burst()))
		}
		return issued, err
	}
}

func (p *promisedTime) allowance(account string) *rate.Limiter {
	known, found := p.accounts.Load(account)
	if !found {
		limits := intricateLimits()
		perSecond := min(limits.Cores, float64(limits.Each)) * float64(time.Second/time.Microsecond)
		known, _ = p.accounts.LoadOrStore(account, rate.NewLimiter(rate.Limit(perSecond), int(perSecond*longTurnWait.Seconds())))
	}
	return known.(*rate.Limiter)
}

func judgeTime(shape *catalog.Shape) time.Duration {
	if timed := shape.JudgeTime.Load(); timed != 0 {
		return time.Duration(timed)
	}
	return time.Duration(shape.Region.Points()) * pointTime
}

// timeJudging returns judge, which also notes its time for those intricate shapes. Of two that end together one may go unnoted.
func timeJudging(s shapes, judge func()) func() {
	return func() {
		took, mean := int64(fair.CPUTime(judge)), &s.largest().JudgeTime
		if before := mean.Load(); before != 0 {
			took = before + (took-before)/timedChecks
		}
		mean.Store(took)
	}
}
