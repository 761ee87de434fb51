package main

import (
	"cmp"
	"slices"
)

const lostExpired = "lost verdicts whose challenges were then refused"

// findLost notes the verdicts that clients were given and the final log lacks. Each must fall within a loss that the
// operator accepted: it was first given after the loss's start, and never to a request that was sent after its end.
func (f *findings) findLost() {
	type sighting struct {
		entry
		firstEnded, lastSent instant
	}
	missing := map[string]*sighting{}
	type numbering struct {
		tenant string
		seq    uint64
	}
	numbered := map[numbering]string{}
	see := func(tenant string, e entry, r reply) {
		if other, used := numbered[numbering{tenant, e.Seq}]; used && other != e.Challenge {
			f.breaks("4 a sequence number is used once", "%s %d is both %s and %s", tenant, e.Seq, other, e.Challenge)
		}
		numbered[numbering{tenant, e.Seq}] = e.Challenge
		if f.savedBy[e.Challenge] != nil {
			return
		}
		if missing[e.Challenge] == nil {
			missing[e.Challenge] = &sighting{e, never, 0}
		}
		s := missing[e.Challenge]
		s.firstEnded, s.lastSent = min(s.firstEnded, r.Ended), max(s.lastSent, r.Sent)
		if s.Seq != e.Seq || s.Outcome != e.Outcome {
			f.breaks("3 a challenge has one verdict", "%s was %s at %d, and %s at %d", e.Challenge, s.Outcome, s.Seq, e.Outcome, e.Seq)
		}
	}
	for _, c := range f.Checks {
		for _, sub := range c.Submissions {
			if v := sub.Verdict; v != nil {
				see(c.Tenant, entry{Seq: v.Seq, Challenge: c.Challenge.ID, Outcome: v.Outcome}, sub.reply)
			}
		}
	}
	for _, r := range f.Reads {
		for _, e := range r.Entries {
			see(r.Tenant, e, r.reply)
		}
	}
	for id, s := range missing {
		if slices.ContainsFunc(f.Losses, func(l loss) bool { return l.From < l.To && l.From < s.firstEnded && s.lastSent < l.To }) {
			f.lost[id] = true
			f.seen["verdicts lost by a loss that was accepted"]++
		} else if !f.Unread {
			f.breaks("4 a returned verdict is in the log", "%s at %d: first given at %d, and last to a request sent at %d", id, s.Seq, s.firstEnded, s.lastSent)
		}
	}
}

// lossBetween says that a loss may have taken what the ledger held at some time between the two instants.
func (f *findings) lossBetween(from, to instant) bool {
	return slices.ContainsFunc(f.Losses, func(l loss) bool { return from < l.To && l.From < to })
}

// leastJump is a millisecond. Numbers jump to the time in microseconds, and no two starts are that close, so a smaller gap is a loss.
const leastJump = 1000

// mayJump says that the two verdicts' numbers need not be consecutive: a new history began between them, or most replicas
// started at once and the gap is a whole jump.
func (f *findings) mayJump(before, after *saved) bool {
	var starts []instant
	wholeJump := after.Seq-cmp.Or(before, &saved{}).Seq >= leastJump
	if wholeJump {
		starts = f.majorityStarts()
	}
	for _, l := range f.Losses {
		if wholeJump || !l.Unnoticed {
			starts = append(starts, l.To)
		}
	}
	return slices.ContainsFunc(starts, func(at instant) bool {
		return (before == nil || f.issuedBefore(before, at)) && !f.issuedBefore(after, at)
	})
}

// issuedBefore tells the verdicts of an old history from those of the next, whose challenges must all be new.
func (f *findings) issuedBefore(s *saved, t instant) bool {
	c := f.checks[s.Challenge]
	return c != nil && c.Asked.Ended < t
}

// asRead gives a read and its tenant's log as far as they can be compared. A read from before a loss
// may go on beyond what was kept, with verdicts that were lost.
func (f *findings) asRead(r read) (_ read, log []*saved, cut bool) {
	log = f.logs[r.Tenant]
	i := slices.IndexFunc(f.Losses, func(l loss) bool { return r.Sent < l.To && l.From < r.Ended })
	if i < 0 {
		return r, log, false
	}
	r.Entries = slices.DeleteFunc(slices.Clone(r.Entries), func(e entry) bool { return f.lost[e.Challenge] })
	if kept := slices.IndexFunc(log, func(s *saved) bool { return !f.issuedBefore(s, f.Losses[i].To) }); kept >= 0 &&
		!slices.ContainsFunc(r.Entries, func(e entry) bool { return e.Seq >= log[kept].Seq }) {
		log = log[:kept]
	}
	return r, log, true
}

const (
	asideWithAnother = "verdicts set aside whose challenges had been given one"
	asideErased      = "verdicts set aside whose subjects were erased later"
)

// judgeSetAside checks that what a recovery could not show to be committed is unsigned, outside the log, and erasable.
func (f *findings) judgeSetAside() {
	for _, page := range f.SetAside {
		if !page.ok() {
			f.judgeRefusal("reads", page.reply)
		}
		for _, v := range page.Verdicts {
			c := f.checks[v.Challenge]
			if c == nil || c.Tenant != page.Tenant || c.Ask.Subject != v.Subject {
				f.breaks("4 a log holds only what its tenant asked", "%s has set aside %s", page.Tenant, v.Challenge)
				continue
			}
			if v.Seq != 0 || v.signed() != "" || f.savedBy[v.Challenge] != nil {
				f.breaks("3 what is set aside is never signed", "%s", v.Challenge)
			}
			if f.lost[v.Challenge] {
				f.seen[asideWithAnother]++
			}
			if _, answered := f.erased(c, c.firstSeq()); answered < page.Sent {
				f.breaks("4 an erased subject is gone from every read", "%s was set aside at %d, after an erasure answered at %d", v.Challenge, page.Sent, answered)
			} else if answered != never {
				f.seen[asideErased]++
			}
		}
	}
}

// firstSeq gives the number that a client was first told, or 0.
func (c *check) firstSeq() uint64 {
	for _, sub := range c.Submissions {
		if sub.Verdict != nil {
			return sub.Verdict.Seq
		}
	}
	return 0
}
