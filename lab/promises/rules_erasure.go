package main

import (
	"bytes"
	"reflect"
	"slices"
)

const (
	seenRedacted = "answers that an earlier erasure had to redact"
	seenWhole    = "answers about an erased name that had to be whole"
)

// A sighting is one answer's form of a verdict.
type sighting struct {
	reply
	how      string
	seq      uint64
	redacted *verdict // or else it was whole
}

// sightings gives them by challenge. It leaves out files that are added to, and backups, which keep what they have.
func (f *findings) sightings() map[string][]sighting {
	all := map[string][]sighting{}
	see := func(how string, r reply, v *verdict) {
		s := sighting{r, how, v.Seq, nil}
		if v.Redacted != nil {
			s.redacted = v
		}
		all[v.Challenge] = append(all[v.Challenge], s)
	}
	for _, c := range f.Checks {
		for _, sub := range c.Submissions {
			if sub.Verdict != nil {
				see("submission", sub.reply, sub.Verdict)
			}
		}
	}
	for _, r := range f.Reads {
		if r.Kind == readExport || r.Kind == readBackup {
			continue
		}
		for _, e := range r.Entries {
			v := &verdict{Challenge: e.Challenge, Seq: e.Seq}
			// To be found by its subject gives a verdict away, whatever is shown of it.
			if i := slices.IndexFunc(r.Redacted, func(v verdict) bool { return v.Challenge == e.Challenge }); i >= 0 && r.Subject == "" {
				v = &r.Redacted[i]
			}
			see(r.Kind, r.reply, v)
		}
	}
	for _, log := range f.Logs {
		for i := range log {
			see("final log", reply{Sent: never, Ended: never}, &log[i])
		}
	}
	return all
}

// erased gives when an erasure that may cover the verdict was first asked for, and when one that does was first answered.
func (f *findings) erased(c *check, seq uint64) (asked, answered instant) {
	asked, answered = never, never
	for _, e := range f.Erasures {
		if covers := e.ok() && seq <= e.UpTo; e.Tenant == c.Tenant && e.Subject == c.Ask.Subject && (covers || !e.definite()) {
			if asked = min(asked, e.Sent); covers {
				answered = min(answered, e.Ended)
			}
		}
	}
	return asked, answered
}

// judgeErasures checks that an erasure takes effect at one instant, for exactly its subject's earlier verdicts, and for good.
func (f *findings) judgeErasures() {
	for id, sightings := range f.sightings() {
		c := f.checks[id]
		if c == nil {
			continue // findLost or judgeSaved has it
		}
		asked, answered := f.erased(c, sightings[0].seq)
		seen, named := never, slices.ContainsFunc(f.Erasures, func(e erasure) bool { return e.Subject == c.Ask.Subject })
		for _, s := range sightings {
			if s.redacted != nil {
				seen = min(seen, s.Ended)
			}
		}
		for _, s := range sightings {
			due := answered < s.Sent || seen < s.Sent && !f.lossBetween(seen, s.Sent)
			switch {
			case s.redacted == nil && due:
				f.breaks("4 an erased subject is gone from every read", "%s: a %s sent at %d, after an erasure answered at %d", id, s.how, s.Sent, answered)
			case s.redacted != nil && asked >= s.Ended:
				f.breaks("4 only an erasure redacts", "%s: a %s that ended at %d", id, s.how, s.Ended)
			case s.redacted != nil && s.redacted.shows(c):
				f.breaks("4 a redacted verdict shows nothing of its subject", "%s: a %s: %+v", id, s.how, *s.redacted)
			case due:
				f.seen[seenRedacted]++
			case named && asked >= s.Ended:
				f.seen[seenWhole]++
			}
		}
	}
}

// shows says that a redacted verdict, or its redaction's token, has something that docs/erasure.md says it loses.
func (v verdict) shows(c *check) bool {
	for _, secret := range [][]byte{[]byte(c.Ask.Subject), publicKey(c.Ask.SubjectKey)} {
		if bytes.Contains(v.Record, secret) {
			return true
		}
	}
	v.Record = nil
	signed := unverified(v.signed())
	return v.Token != "" || v.Evidence != nil || !reflect.ValueOf(v.particulars).IsZero() ||
		signed.Subject+signed.SubjectKey+signed.Context != "" || signed.Within != nil || signed.MaxKmOutside != nil || signed.MinKmInside != nil
}
