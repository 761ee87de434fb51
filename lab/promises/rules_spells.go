package main

import (
	"net/http"
	"slices"
)

const lostResubmitted = "refused resubmissions of verdicts that a rollback had lost"

// judgeSpells checks that the ledger was refused while it was rolled back, and served in every other spell.
func (f *findings) judgeSpells() {
	for _, s := range f.Spells {
		f.seen["spells "+s.Kind]++
		if s.Kind == rolledBack {
			f.judgeRollback(s)
		} else if !slices.ContainsFunc(f.Checks, func(c *check) bool { return c.savedBetween(s.From, s.To) }) {
			f.breaks("4 the ledger serves when the docs say so", "no new verdict came %s, from %d to %d", s.Kind, s.From, s.To)
		}
	}
}

// judgeRollback allows no answer that takes the ledger's word: a verdict, a read, "expired" or "not found".
func (f *findings) judgeRollback(s spell) {
	during := func(r reply) bool { return s.From <= r.Sent && r.Ended <= s.To }
	refused := func(what string, r reply) {
		if during(r) && (r.ok() || r.Status == http.StatusGone || r.Status == http.StatusNotFound) {
			f.breaks("3 a rolled-back ledger is refused", "%s: %+v", what, r)
		}
	}
	for _, r := range f.Reads {
		refused("a read of kind "+r.Kind, r.reply)
	}
	for _, c := range f.Checks {
		for _, sub := range c.Submissions {
			refused(c.Challenge.ID, sub.reply)
			if during(sub.reply) && sub.retryLater() && c.savedBetween(s.Copied, s.From) {
				f.seen[lostResubmitted]++
			}
		}
	}
}

// savedBetween says that the challenge's verdict was both made and returned in that time.
func (c *check) savedBetween(from, to instant) bool {
	sent, returned := c.span()
	return from <= sent && returned <= to
}
