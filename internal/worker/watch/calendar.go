package watch

import (
	"math"
	"slices"
	"sort"
	"time"

	"regioncheck/internal/ledger/steady"
)

// A calendar says which day each moment of steady time is counted in.
//
// That is the day of its date, unless the clocks had already run through the end of that day and were then set back. Such
// a day is finished, and statements of it must not change, so the moment counts in the first day after it that is not.
// A day that the clocks only leapt over, or out of, is open. It takes the true time once they are put right, unless a
// statement has had it as a past day meanwhile. That finishes it too.
//
// Invariants: every moment is on exactly one page. A later step of the clocks changes no page of the time before it.
type calendar struct {
	steady.Timeline
	// runs are the times between leaps of the date. There is at least one.
	runs []run
	// finished has the days that were finished by the date sinceMs, from which the clocks have been seen to run.
	finished []span
	sinceMs  int64
}

// A closing has the days of a statement, which were open when it was made in a run.
type closing struct {
	Run    int   `json:"run"`
	FromMs int64 `json:"from_ms"`
	ToMs   int64 `json:"to_ms"`
}

type run struct {
	span
	// aheadMs is the date less steady time, and finished has the days that earlier runs finished, as dates.
	aheadMs  int64
	finished []span
}

// A span lasts from FromMs until just before ToMs.
type span struct{ FromMs, ToMs int64 }

func (s span) overlapMs(with span) int64 {
	return max(0, min(s.ToMs, with.ToMs)-max(s.FromMs, with.FromMs))
}

// A page is the steady time of one day within one run. Until clocks are set, it is the whole day.
type page struct {
	span
	// dayMs is the date at which its day begins.
	dayMs int64
	run   int
}

func calendarOf(timeline steady.Timeline, closings ...closing) *calendar {
	const endless = math.MaxInt64 / 2
	c := &calendar{Timeline: timeline, runs: []run{{span: span{0, endless}}}}
	closeRun := func() {
		for _, each := range closings {
			if each.Run == len(c.runs)-1 {
				c.finished = append(c.finished, span{each.FromMs, each.ToMs})
			}
		}
	}
	closeRun()
	for _, start := range timeline.Starts() {
		if !start.Leaps() && start.UnmeasuredMs == 0 {
			continue
		}
		c.finished = append(c.finished, span{midnightBefore(c.sinceMs), midnightBefore(start.BeforeMs - start.UnmeasuredMs)})
		c.sinceMs = start.AfterMs
		if start.Leaps() {
			c.runs[len(c.runs)-1].ToMs = start.SteadyMs
			c.runs = append(c.runs, run{span{start.SteadyMs, endless}, start.AfterMs - start.SteadyMs, c.finished})
			closeRun()
		}
	}
	return c
}

// closing returns what finishes some days that are past, if any of them is open.
func (c *calendar) closing(dates span) (closing, bool) {
	all := run{finished: c.finished}
	for over, found := all.finishedWith(dates.FromMs); found; over, found = all.finishedWith(dates.FromMs) {
		dates.FromMs = over.ToMs
	}
	dates.ToMs = min(dates.ToMs, midnightBefore(c.sinceMs))
	return closing{len(c.runs) - 1, dates.FromMs, dates.ToMs}, dates.FromMs < dates.ToMs
}

// finishedWith returns a stretch of finished days that has a day.
func (r *run) finishedWith(dayMs int64) (span, bool) {
	i := slices.IndexFunc(r.finished, func(s span) bool { return s.FromMs <= dayMs && dayMs < s.ToMs })
	if i < 0 {
		return span{}, false
	}
	return r.finished[i], true
}

// pageAt returns the page that has a moment.
func (c *calendar) pageAt(ms int64) page {
	number := sort.Search(len(c.runs)-1, func(i int) bool { return c.runs[i].ToMs > ms })
	r := &c.runs[number]
	ofDayMs := midnightBefore(ms + r.aheadMs)
	fromMs := ofDayMs
	for over, found := r.finishedWith(ofDayMs); found; over, found = r.finishedWith(ofDayMs) {
		ofDayMs = over.ToMs
	}
	for over, found := r.finishedWith(fromMs - dayMs); found; over, found = r.finishedWith(fromMs - dayMs) {
		fromMs = over.FromMs
	}
	return page{span{max(r.FromMs, fromMs-r.aheadMs), min(r.ToMs, ofDayMs+dayMs-r.aheadMs)}, ofDayMs, number}
}

// pagesOf returns the pages of the days that begin between two dates, in steady order and up to a steady time. One that
// begins at that very time is among them, as it can have verdicts already.
func (c *calendar) pagesOf(dates span, untilMs int64) (pages []page) {
	for _, r := range c.runs {
		for ms := max(r.FromMs, min(dates.FromMs-r.aheadMs, r.ToMs-1, untilMs)); ms < r.ToMs && ms <= untilMs; {
			p := c.pageAt(ms)
			if p.dayMs >= dates.ToMs {
				break
			}
			ms = p.ToMs
			p.ToMs = min(p.ToMs, untilMs)
			if p.dayMs >= dates.FromMs {
				pages = append(pages, p)
			}
		}
	}
	return pages
}

// pagesSince returns those of a period that ends at a steady time. It has all the time since it began, even what clocks
// that were ahead have put in a later day.
func (c *calendar) pagesSince(fromDateMs, untilMs int64) []page {
	pages := c.pagesOf(span{fromDateMs, never}, untilMs)
	for lastDayMs := c.pageAt(untilMs).dayMs; len(pages) > 0 && pages[0].dayMs > lastDayMs; {
		pages = pages[1:]
	}
	return pages
}

// steadyRange bounds the steady times at which the clocks showed a date.
func (c *calendar) steadyRange(dateMs int64) span {
	bounds := span{dateMs, dateMs}
	for _, r := range c.runs {
		bounds = span{min(bounds.FromMs, dateMs-r.aheadMs), max(bounds.ToMs, dateMs-r.aheadMs)}
	}
	return bounds
}

// date labels a moment of steady time. Zero is the zero time.
func (c *calendar) date(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return instant(c.DateOf(ms))
}

// dates labels a span. One that ends at a leap does so by the date before it.
func (c *calendar) dates(s span) (from, to time.Time) {
	if s.ToMs <= s.FromMs {
		return c.date(s.FromMs), c.date(s.ToMs)
	}
	return c.date(s.FromMs), instant(c.DateOf(s.ToMs-1) + 1)
}
