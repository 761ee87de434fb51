package main

import (
	"net/http"
	"slices"
	"strings"
)

const lostResubmitted = "refused resubmissions of verdicts that a rollback had lost"

// judgePeriods checks that the service stopped, or served, whenever the docs say that it does.
func (f *findings) judgePeriods() {
	for _, p := range f.Periods {
		f.seen["periods "+p.Kind]++
		switch {
		case p.Stops:
			f.judgeStop(p)
		case p.ReadsOnly:
			f.judgeReadsOnly(p)
		case p.Seamless:
			f.judgeSeamless(p)
		case p.Each:
			for _, via := range coordinatorNames {
				if !slices.ContainsFunc(f.Checks, func(c *check) bool { return f.confirmedAnew(c, via, p) }) {
					f.breaks("4 the ledger serves when the docs say so", "%s confirmed nobody %s, from %d to %d", via, p.Kind, p.From, p.To)
				}
			}
		case !slices.ContainsFunc(f.Checks, func(c *check) bool { return c.savedBetween(p.From, p.To) }):
			f.breaks("4 the ledger serves when the docs say so", "no new verdict came %s, from %d to %d", p.Kind, p.From, p.To)
		}
	}
	for _, c := range f.Commands {
		f.seen["commands "+c.What]++
		if c.MustSucceed != (c.Failure == "") {
			f.breaks("4 a command ends as the docs say", "%s: %q", c.What, c.Failure)
		}
	}
}

func (p period) holds(r reply) bool { return p.From <= r.Sent && r.Ended <= p.To }

// judgeStop allows no answer that takes the ledger's word: a verdict, a read, "expired" or "not found".
func (f *findings) judgeStop(p period) {
	refused := func(what string, r reply) {
		if p.holds(r) && (r.ok() || r.Status == http.StatusGone || r.Status == http.StatusNotFound) {
			f.breaks("4 a ledger that cannot be sure stops", "%s: %s: %+v", p.Kind, what, r)
		}
	}
	for _, r := range f.Reads {
		if r.Kind != readKeys {
			refused("a read of kind "+r.Kind, r.reply)
		}
	}
	for _, e := range f.Erasures {
		refused("an erasure", e.reply)
	}
	for _, c := range f.Checks {
		for _, sub := range c.Submissions {
			refused(c.Challenge.ID, sub.reply)
			if p.Copied != 0 && p.holds(sub.reply) && sub.retryLater() && c.savedBetween(p.Copied, p.From) {
				f.seen[lostResubmitted]++
			}
		}
	}
}

const seamlessChecks = "checks during a rolling restart"

// judgeSeamless requires that no restart costs a challenge its verdict. Its client must have the verdict while the challenge lives.
func (f *findings) judgeSeamless(p period) {
	const submitsWithin = 20 * second
	for _, c := range f.Checks {
		if !p.holds(c.Asked) || len(c.Submissions) == 0 || c.Submissions[0].Sent > min(c.Asked.Sent+submitsWithin, p.To) {
			continue
		}
		f.seen[seamlessChecks]++
		if _, returned := c.span(); returned > c.Asked.Ended+longestLife {
			f.breaks("4 a rolling restart costs no verdict", "%s, a check of kind %s %s: %+v", c.Challenge.ID, c.Kind, p.Kind, c.Submissions[0].reply)
		}
	}
}

func (f *findings) judgeReadsOnly(p period) {
	for _, kind := range []string{readPage, readSubject, readHead, readKeys, readCheckpoint} {
		if !slices.ContainsFunc(f.Reads, func(r read) bool { return r.Kind == kind && r.ok() && p.holds(r.reply) }) {
			f.breaks("4 the ledger serves when the docs say so", "no read of kind %s was answered %s", kind, p.Kind)
		}
	}
	for _, via := range coordinatorNames {
		answered := func(r read) bool { return r.Via == via && r.Kind != readKeys && r.ok() && p.holds(r.reply) }
		if p.Each && !slices.ContainsFunc(f.Reads, answered) {
			f.breaks("4 the ledger serves when the docs say so", "%s answered no read %s", via, p.Kind)
		}
	}
}

// savedBetween says that the challenge's verdict was both made and returned in that time.
func (c *check) savedBetween(from, to instant) bool {
	sent, returned := c.span()
	return from <= sent && returned <= to
}

// confirmedAnew says that the whole check lay in the period, and that the coordinator returned its CONFIRMED with the right date.
func (f *findings) confirmedAnew(c *check, via string, p period) bool {
	staysWrong := slices.ContainsFunc(f.Excuses, func(e period) bool { return e.Kind == clocksAllWrong && e.From < p.From && e.To == never })
	return p.holds(c.Asked) && slices.ContainsFunc(c.Submissions, func(s submission) bool {
		if !p.holds(s.reply) || s.Via != via || s.Verdict == nil || s.Verdict.Outcome != confirmed {
			return false
		}
		early, late := c.misdated(unverified(s.Verdict.Token))
		return staysWrong || !early && !late
	})
}

// excused says that the time from one instant to the other touches a period of one of those kinds.
func (f *findings) excused(from, to instant, kinds ...string) bool {
	return slices.ContainsFunc(f.Excuses, func(p period) bool { return slices.Contains(kinds, p.Kind) && p.From <= to && from <= p.To })
}

// dateSlack is the 5 s of docs/ledger.md, and a second for rounding.
const dateSlack = 6 * second

// misdated compares a token's dates with the recorder's clock.
func (c *check) misdated(v claims) (early, late bool) {
	_, returned := c.span()
	returned = min(returned, c.Asked.Ended+longestLife+dateSlack)
	saved := instant(v.SavedMs) * millisecond
	issued := saved
	if v.IssuedAt != nil {
		issued = instant(v.IssuedAt.UnixMicro())
	}
	return saved < c.Asked.Sent-dateSlack || issued < c.earliest()-dateSlack, max(saved, issued) > returned+dateSlack
}

// judgeDates allows a token from the future only if all clocks were wrong, and an early one if most replicas' were behind.
func (f *findings) judgeDates() {
	for _, c := range f.Checks {
		s := f.verdictOf(c)
		if s == nil {
			continue
		}
		early, late := c.misdated(*s)
		from, to := c.Asked.Sent, c.Asked.Ended+longestLife
		if _, returned := c.span(); returned < to {
			to = returned
		}
		if late && !f.excused(from, to, clocksAllWrong) || early && !f.excused(from, to, clocksAllWrong, clocksBehind) {
			f.breaks("1 a verdict has the right date", "%s, asked at %d ms, was saved at %d ms", s.Challenge, from/millisecond, s.SavedMs)
		}
	}
	for _, r := range f.Reads {
		if head := unverified(r.Head); head.IssuedAt != nil && instant(head.IssuedAt.UnixMicro()) > r.Ended+dateSlack && !f.excused(r.Sent, r.Ended, clocksAllWrong) {
			f.breaks("1 a verdict has the right date", "a head read at %d ms is dated %v", r.Ended/millisecond, head.IssuedAt)
		}
	}
}

// verdictOf gives the claims of the challenge's verdict, also if that was lost or redacted.
func (f *findings) verdictOf(c *check) *claims {
	if s := f.savedBy[c.Challenge.ID]; s != nil && !s.redacted {
		return &s.claims
	}
	if token := c.firstToken(); token != "" {
		return new(unverified(token))
	}
	return nil
}

const refusedWithoutMajority = "repeats and reads that were refused while a majority was down"

// judgeMajorities allows no repeated verdict, read or erasure while a majority is down, although a leader may still be in office.
func (f *findings) judgeMajorities() {
	judge := func(what string, r reply) {
		switch {
		case !f.majorityGone(r.Sent, r.Ended), f.excused(r.Sent, r.Ended, oneVoter): // Its one disk has all of the backup.
		case r.ok() || r.Status == http.StatusGone:
			f.breaks("4 a repeat or a read needs a majority", "%s: %+v", what, r)
		default:
			f.seen[refusedWithoutMajority]++
		}
	}
	for _, c := range f.Checks {
		_, returned := c.span()
		for _, sub := range c.Submissions {
			if returned < sub.Sent {
				judge(c.Challenge.ID, sub.reply)
			}
		}
	}
	for _, r := range f.Reads {
		if r.Kind != readKeys && r.Kind != readBackup {
			judge("a read of kind "+r.Kind, r.reply)
		}
	}
	for _, e := range f.Erasures {
		judge("an erasure", e.reply)
	}
}

func (f *findings) majorityGone(from, to instant) bool {
	gone := 0
	for _, fault := range f.Faults {
		if strings.HasPrefix(fault.Node, "l") && fault.From <= from && to <= fault.To {
			gone++
		}
	}
	return f.Replicas-gone <= f.Replicas/2
}
