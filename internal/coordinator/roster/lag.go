package roster

import (
	"slices"
	"time"
)

// A late answer may be the fault of the coordinator's own link. So a verifier's time to answer follows what most take.

// A lag is how long a verifier takes to answer calls. It is guarded by roster.mu.
type lag struct {
	round     time.Duration // the latest that it has answered
	took      time.Duration // to answer that
	owedSince time.Duration // 0 unless a call is unanswered
}

func (l *lag) call(now time.Duration) {
	if l.owedSince == 0 && now > l.round {
		l.owedSince = now
	}
}

func (l *lag) answer(round, now time.Duration) {
	if round > l.round {
		l.round, l.took = round, now-round
	}
	if round >= l.owedSince {
		l.owedSince = 0
	}
}

func (l *lag) at(now time.Duration) time.Duration {
	if l.owedSince == 0 {
		return l.took
	}
	return max(l.took, now-l.owedSince)
}

// followLag sets answerWithin to twice the median lag of the sentinels that beat, within answerLimit and gracePeriodLimit.
// It reports whether a roll call has run out of time while that lag was too long to follow. The caller holds r.mu.
func (r *Roster) followLag(now time.Duration) (tooLong bool) {
	lags, oldest := make([]time.Duration, 0, sentinels), now
	for _, m := range r.members {
		if v := m.view.Load(); v.connected && v.overdue(now) <= silenceLimit {
			if m.sentinel {
				lags = append(lags, m.lag.at(now))
			}
			if len(m.rolls) > 0 {
				oldest = min(oldest, m.rolls[0].began)
			}
		}
	}
	if now-oldest > silenceLimit && r.sentinelsCalled < oldest {
		r.callSentinels(now) // to have the others' lag before this one's time is up
	}
	var wanted time.Duration
	if len(lags) >= crowd {
		slices.Sort(lags)
		wanted = 2 * lags[(len(lags)-1)/2]
	}
	r.answerWithin = min(max(wanted, answerLimit), gracePeriodLimit)
	return min(wanted, now-oldest) > gracePeriodLimit
}
