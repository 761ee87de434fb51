package main

import (
	"slices"
	"time"
)

// changeWithin is how soon, by docs/operations-keys.md, even a coordinator that is cut off must obey a change.
const changeWithin = 5 * time.Second

const (
	revokedKeyRefused = "asks with a revoked key that were refused"
	afterRevocation   = "verdicts after a verifier was revoked"
	afterRedrawing    = "verdicts on provers whom a new border left outside"
)

var catalogTests = []string{revokedKeyRefused, afterRevocation, afterRedrawing}

// changed gives a change of that kind which was binding at the instant.
func (f *findings) changed(kind string, at instant) (change, bool) {
	i := slices.IndexFunc(f.Changes, func(c change) bool { return c.Kind == kind && c.At+instant(changeWithin.Microseconds()) < at })
	if i < 0 {
		return change{}, false
	}
	return f.Changes[i], true
}

// judgeChanges checks that every coordinator obeyed the operator's changes to the catalog.
func (f *findings) judgeChanges() {
	for _, r := range f.SpareAsks {
		if _, revoked := f.changed(revokedKey, r.Sent); revoked && r.ok() {
			f.breaks("1 a change to the catalog is obeyed", "%s took a revoked API key at %d", r.Via, r.Sent)
		} else if revoked && r.Code == "unauthorized" {
			f.seen[revokedKeyRefused]++
		}
	}
	for _, c := range f.Checks {
		s := f.savedBy[c.Challenge.ID]
		if s == nil {
			continue
		}
		sent, _ := c.span()
		if revocation, done := f.changed(revokedVerifier, sent); done {
			f.seen[afterRevocation]++
			if slices.ContainsFunc(s.evidence.Measurements, func(m measurement) bool { return m.Verifier == revocation.Name && m.used() }) {
				f.breaks("1 a change to the catalog is obeyed", "%s rests on the revoked %s", s.Challenge, revocation.Name)
			}
		}
		if _, done := f.changed(redrawnBorder, c.Asked.Sent); done && c.Ask.Region == movable && c.Holders[0].Lon > redrawnEast {
			f.seen[afterRedrawing]++
			if s.Outcome == confirmed {
				f.breaks("1 a change to the catalog is obeyed", "%s is confirmed at %v, outside the new border", s.Challenge, c.Holders)
			}
		}
	}
}
