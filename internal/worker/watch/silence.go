package watch

import (
	"cmp"
	"time"

	"regioncheck/api"
	"regioncheck/internal/agent"
)

const (
	// learnsMs is how soon a running agent knows of another interval.
	learnsMs = int64((agent.LongestSleep + 10*time.Second) / time.Millisecond)
	// returnsMs is how soon it tries again after a failure, at the longest intervals.
	returnsMs = int64(agent.LongestPause/time.Millisecond) + lifeMs
)

// heardMs is the time from which the server's silence is counted.
func (m *memory) heardMs(s *server) int64 {
	return max(m.CheckedMs, m.ReachedMs, cmp.Or(m.AwaitedMs, s.SinceMs))
}

func (m *memory) intervalMs(s *server) int64 {
	return cmp.Or(m.IntervalMs, s.Interval().Milliseconds())
}

// hear takes in a check, at which the agent was told its interval.
func (m *memory) hear(s *server, savedMs int64) {
	m.CheckedMs, m.AwaitedMs, m.IntervalMs, m.WakesMs, m.Shortened = savedMs, 0, s.Interval().Milliseconds(), 0, false
	m.ResumesMs, m.ToldMs, m.PutBackMs = 0, 0, 0
	if savedMs <= s.ShortenedMs+lifeMs { // It may have asked before the edit.
		m.WakesMs = min(savedMs+1000*int64(s.OldSeconds), s.ShortenedMs+learnsMs)
	}
}

// expect takes in the interval of the server's next version. That ends no silence, and only the first shorter one after a
// check gives the agent time to learn of it. If the server has returned from a removal, its agent may have just been refused.
//
// While the interval that the agent was told is back, it has nothing to learn. That uses up none of its time, and if it lasts
// as long as the agent needs, gives all of it back.
func (m *memory) expect(next *server, returned bool, down downtime, nowMs int64) {
	if m.silent(next, down, nowMs) {
		return
	}
	was := m.intervalMs(next)
	m.IntervalMs, m.ToldMs = next.Interval().Milliseconds(), cmp.Or(m.ToldMs, was)
	if m.IntervalMs == m.ToldMs && was != m.ToldMs {
		m.PutBackMs = nowMs
	}
	if m.IntervalMs >= was || m.Shortened && was != m.ToldMs {
		return
	}
	dueMs := down.after(m.heardMs(next), was)
	if backMs := nowMs - cmp.Or(m.PutBackMs, nowMs); m.Shortened && backMs < learnsMs {
		dueMs = min(dueMs, m.WakesMs+backMs)
	} else if returned && !m.Shortened {
		dueMs = nowMs + was
	}
	m.WakesMs, m.Shortened = max(m.WakesMs, min(dueMs, nowMs+learnsMs)), true
}

// interrupt takes in a change of terms, for which a server with data may get no challenge between two times. At the shortest
// intervals it has no slot to spare, so it is given two more. Changes in a row put its silence off by less than a minute.
func (m *memory) interrupt(s *server, down downtime, fromMs, toMs int64) {
	if s.Data != "" && fromMs <= m.heardMs(s)+lifeMs && !m.silent(s, down, fromMs) {
		m.ResumesMs = max(m.ResumesMs, min(toMs, m.heardMs(s)+lifeMs+spreadMs)+2*api.SlotLength(api.MinInterval).Milliseconds())
	}
}

// takePauses takes in those since it was last heard from, up to a time.
func (m *memory) takePauses(s *server, record *outages, toMs int64) {
	for _, p := range record.of(pause, s.Region).since(m.heardMs(s)) {
		if p.FromMs > min(toMs, m.heardMs(s)+lifeMs) {
			break
		}
		m.interrupt(s, record.in(s.Region), p.FromMs, p.ToMs)
	}
}

// waitedMs is heardMs, or later if the agent has yet to learn of a shorter interval, or to get a slot under new terms.
func (m *memory) waitedMs(s *server) int64 {
	return max(m.heardMs(s), m.WakesMs-m.intervalMs(s), m.ResumesMs-patience*m.intervalMs(s))
}

// silentAfterMs is the last time at which the server is not silent, if it has no more verdicts.
//
// An agent pauses after each failure, so its tries can all fall into outages that come in a row. Once its check is due, the
// service must therefore also have worked for longer than such a pause without a break, or for very many in all.
func (m *memory) silentAfterMs(s *server, down downtime) int64 {
	fromMs, intervalMs := m.waitedMs(s), m.intervalMs(s)
	patientMs, pauseMs := down.after(fromMs, patience*intervalMs), min(intervalMs*4/5, returnsMs)
	if m.WakesMs != 0 && down.between(m.heardMs(s), patientMs) > 0 { // It may pause as its former interval had it.
		pauseMs = returnsMs
	}
	return max(patientMs, down.unbroken(fromMs+intervalMs, pauseMs, down.after(fromMs, proofLasts*max(intervalMs, pauseMs))))
}

func (m *memory) silent(s *server, down downtime, nowMs int64) bool {
	return nowMs > m.waitedMs(s)+patience*m.intervalMs(s) && nowMs > m.silentAfterMs(s, down)
}
