package reach

// A loss of UDP is known only some tests after it began, and may be over before anyone asks. This file remembers when it was.

import "time"

// noticeLimit is the longest time from a verifier's last good test until it is given up.
const noticeLimit = testEvery + 2*testTimeout + 2*tick

// A loss is a time in which a verifier had no UDP: from its last good test until NoUDP last held.
type loss struct{ from, until time.Time }

// noteLoss is called at each tick while any verifier has a problem.
func (m *Monitor) noteLoss(verifier string, now time.Time) {
	if !m.NoUDP(verifier) {
		return
	}
	v := m.Verifier(verifier)
	v.addLoss(loss{later(v.answered, now.Add(-noticeLimit)), now}) // It may have answered other coordinators for long after.
}

// addLoss joins a loss to the one before, if they touch.
func (v *Verifier) addLoss(next loss) {
	if last := v.loss.Load(); last != nil && !last.until.Before(next.from) {
		next.until = later(last.until, next.until)
		if last.from.Before(next.from) {
			next.from = last.from
		}
	}
	v.loss.Store(&next)
}

// LostUDP returns how long ago two of the verifiers began to be without UDP together, if they still were within some time
// before now. Otherwise it is 0, as it is for one verifier alone. It looks back only as far as a loss can go unnoticed.
func (m *Monitor) LostUDP(verifiers []string, within time.Duration) (ago time.Duration) {
	now := time.Now()
	var losses []*loss
	for _, name := range verifiers {
		l := m.Verifier(name).loss.Load()
		if l == nil || now.Sub(l.until) > within {
			continue
		}
		for _, other := range losses {
			if from := later(l.from, other.from); from.Before(l.until) && from.Before(other.until) {
				ago = max(ago, min(now.Sub(from), within+noticeLimit))
			}
		}
		losses = append(losses, l)
	}
	return ago
}

// WithoutUDP returns the verifiers that have been so within some time before now, each with how long ago that began.
// It looks back as far as LostUDP does.
func (m *Monitor) WithoutUDP(within time.Duration) map[string]time.Duration {
	all := map[string]time.Duration{}
	for name, value := range m.verifiers.Range {
		if l := value.(*Verifier).loss.Load(); l != nil && time.Since(l.until) <= within {
			all[name.(string)] = min(time.Since(l.from), within+noticeLimit)
		}
	}
	return all
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
