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
	refusedOnAStream  = "asks on an open stream that were refused once its key was revoked"
	heldUp            = "verdicts submitted before a verifier was revoked, with its report, and saved after"
	afterRedrawing    = "verdicts on provers whom a new border left outside"
)

var catalogTests = []string{revokedKeyRefused, refusedOnAStream, afterRevocation, afterRedrawing}

// changed says that a change of that kind was binding at the instant.
func (f *findings) changed(kind string, at instant) bool {
	return slices.ContainsFunc(f.Changes, func(c change) bool { return c.Kind == kind && c.At+instant(changeWithin.Microseconds()) < at })
}

// judgeChanges checks that every coordinator obeyed the operator's changes to the catalog.
func (f *findings) judgeChanges() {
	for _, r := range f.SpareAsks {
		if revoked := f.changed(revokedKey, r.Sent); revoked && r.ok() {
			f.breaks("1 a change to the catalog is obeyed", "%s took a revoked API key at %d", r.Via, r.Sent)
		} else if revoked && r.Code == "unauthorized" {
			if f.seen[revokedKeyRefused]++; r.Streamed {
				f.seen[refusedOnAStream]++
			}
		}
	}
	for _, c := range f.Changes {
		if c.Kind == revokedVerifier {
			f.judgeRevocation(c)
		}
	}
	for _, c := range f.Checks {
		s := f.savedBy[c.Challenge.ID]
		if s == nil {
			continue
		}
		if f.changed(redrawnBorder, c.Asked.Sent) && c.Ask.Region == movable && c.Holders[0].Lon > redrawnEast {
			f.seen[afterRedrawing]++
			if s.Outcome == confirmed {
				f.breaks("1 a change to the catalog is obeyed", "%s is confirmed at %v, outside the new border", s.Challenge, c.Holders)
			}
		}
	}
}

// judgeRevocation allows no verdict that uses the verifier to be saved after it was revoked. In each log the revocation comes before
// the first verdict that was submitted after it, and before the first that discards a report because of it.
func (f *findings) judgeRevocation(revocation change) {
	for _, tenant := range tenants {
		revoked := false
		for _, s := range f.logs[tenant] {
			c := f.checks[s.Challenge]
			if c == nil {
				continue
			}
			var m measurement
			if i := slices.IndexFunc(s.evidence.Measurements, func(m measurement) bool { return m.Verifier == revocation.Name }); i >= 0 {
				m = s.evidence.Measurements[i]
			}
			sent, _ := c.span()
			if revoked = revoked || sent > revocation.At || m.Reason == "revoked"; !revoked {
				continue
			}
			if f.seen[afterRevocation]++; m.used() {
				f.breaks("1 a change to the catalog is obeyed", "%s rests on the revoked %s", s.Challenge, revocation.Name)
			} else if m.Reason == "revoked" && sent < revocation.At && c.Submissions[0].retryLater() {
				f.seen[heldUp]++
			}
		}
	}
}
