package rpc

import "time"

// Stalled reports whether requests have stopped getting through, and since when. A replica answers a ping at once, so that is when
// one is out and no reply of any kind has come for a while. Its announcements may still be heard, as when only large packets are lost.
func (l *Link) Stalled() (since time.Time, stalled bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.session
	if s == nil || s.pingedAt.IsZero() {
		return since, false
	}
	quietAt := s.pingedAt
	if repliedAt := s.repliedAt.Load(); repliedAt != nil && repliedAt.After(quietAt) {
		quietAt = *repliedAt
	}
	// The shorter of two, since the ping that ended a stall says nothing of the route.
	since = quietAt.Add(Silence + 2*min(s.lastPing, s.pingBefore))
	if time.Now().After(since) {
		since = since.Add(l.look().grace)
	}
	return since, time.Now().After(since)
}

// WorkedSince reports whether a ping that was sent after that time has been answered.
func (l *Link) WorkedSince(then time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.session != nil && l.session.workedAt.After(then)
}
