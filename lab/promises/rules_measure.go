package main

import (
	"bytes"
	"crypto/ed25519"
	"slices"
)

const (
	// noticeWithin is docs/admission.md's 300 ms between beats and 400 ms overdue, with 300 ms to spare.
	noticeWithin = second
	// takesHold is how long a fault may take to begin once it has been noted.
	takesHold = 100 * millisecond
	// shortestPause is twice what docs/time.md says is always noticed.
	shortestPause = 150 * millisecond
	// clockRates is the most by which two machines' clocks are taken to differ in rate.
	clockRates = 0.001
)

// judgeMeasurements checks that each verdict is true, and that each CONFIRMED was earned.
func (f *findings) judgeMeasurements() {
	nonces := map[string]bool{}
	for _, c := range f.Checks {
		for _, e := range c.Exchanges {
			for _, p := range e.Probes {
				if nonces[string(p.Nonce)] {
					f.breaks("1 a nonce is fresh", "%s sent %x again", e.Verifier, p.Nonce)
				}
				nonces[string(p.Nonce)] = true
			}
			f.judgeExchange(c, e)
		}
		if v := f.verdictOf(c); v != nil && c.Ask.Region == region {
			f.judgeTruth(c, v)
			f.judgeData(c, v)
			f.judgeDecision(c, v)
			f.judgeCause(c, v)
		}
		if s := f.savedBy[c.Challenge.ID]; s != nil && !s.redacted {
			counted, discs := f.judgeEvidence(c, s)
			f.judgeCarried(c, s)
			if c.Ask.Region == region {
				f.judgeProof(c, s, counted, discs)
				f.judgeExclusion(c, s, discs)
			}
		}
	}
}

// judgeExchange holds a report against how long the prover really kept its answers back.
func (f *findings) judgeExchange(c *check, e exchange) {
	r, ok := parseReport(e.Report)
	if !ok || !r.timesTheKey(c, e) || f.lies(e) {
		return
	}
	f.seen["reports measured"]++
	if c.Ask.PatienceMs > 0 && len(e.Probes) > mostImpatient {
		f.seen[patientExchanges]++
	}
	var held []instant
	for _, p := range e.Probes {
		held = append(held, p.Answered-p.Got)
	}
	slices.Sort(held)
	if len(held) < 2 || float64(r.rttUs) < float64(held[1]-1)*(1-clockRates) {
		f.breaks("1 a round trip is never too short", "%s: %s reported %d µs for answers held %v", c.Challenge.ID, e.Verifier, r.rttUs, held)
	}
}

// lies says that the report was falsified, or timed with a slow clock.
func (f *findings) lies(e exchange) bool {
	return e.Lie || len(e.Probes) > 0 && slices.ContainsFunc(f.Faults, func(fault fault) bool {
		return fault.Node == e.Verifier && fault.Kind == slow && fault.From < e.Probes[len(e.Probes)-1].Answered+second && e.Probes[0].Got < fault.To+second
	})
}

func mustVoid(kind string) string { return "reports that a " + kind + " must void" }

// judgeEvidence checks each report that the verdict used. It gives the verifiers that count, and all the discs.
func (f *findings) judgeEvidence(c *check, s *saved) (counted []string, discs []disc) {
	for _, m := range s.evidence.Measurements {
		used := m.used()
		if !m.Counted {
			f.seen["reports discarded as "+m.Reason]++
		}
		i := slices.IndexFunc(c.Exchanges, func(e exchange) bool { return e.Verifier == m.Verifier })
		if i >= 0 && m.Report != nil {
			if fault, void := f.voids(c, c.Exchanges[i]); void {
				f.seen[mustVoid(fault.Kind)]++
				if used {
					f.breaks("1 a paused or crashed verifier is discarded", "%s, %s: %+v", s.Challenge, s.Outcome, fault)
				}
			}
		}
		if !used {
			continue
		}
		r, ok := parseReport(m.Report)
		if !ok || i < 0 || !bytes.Equal(m.Report, c.Exchanges[i].Report) || !r.timesTheKey(c, c.Exchanges[i]) || r.verifier != m.Verifier || !f.signed(c, m) {
			f.breaks("1 a report is measured and signed, never estimated", "%s: %s", s.Challenge, m.Verifier)
			continue
		}
		discs = append(discs, discOf(m.Verifier, r.rttUs))
		if m.Counted && float64(r.rttUs) > boundUs(m.Verifier)*(1+clockRates) {
			f.breaks("1 a report that counts is within the bound", "%s: %s took %d µs", s.Challenge, m.Verifier, r.rttUs)
		}
		if m.Counted && !slices.Contains(counted, m.Verifier) {
			counted = append(counted, m.Verifier)
		}
	}
	return counted, discs
}

func (f *findings) signed(c *check, m measurement) bool {
	r, _ := parseReport(m.Report)
	message := reportMessage(c, m.Verifier, r.body)
	if r.status == statusUnchecked {
		message = r.carried.message(c, r.body)
	}
	return message != nil && slices.ContainsFunc(f.Listings, func(l listing) bool {
		return l.ID == m.Listing && l.Verifier == m.Verifier && ed25519.Verify(publicKey(l.Key), message, r.signature)
	})
}

// voids finds a fault that the service had to know of: one in the middle of the exchange, or one
// that came after its start and either long enough before the first submission, or is a pause or kill that lasted through its roll call.
func (f *findings) voids(c *check, e exchange) (fault, bool) {
	if len(e.Probes) == 0 {
		return fault{}, false
	}
	sent, returned := c.span()
	for _, fault := range f.Faults {
		if fault.Node == e.Verifier && fault.Kind == foundSlow && fault.From < sent && e.Probes[0].Got < fault.To {
			return fault, true
		}
		if fault.Node != e.Verifier || fault.Kind == slow || fault.Kind == foundSlow || fault.From < e.Probes[0].Got || fault.Kind == paused && fault.To-fault.From < shortestPause {
			continue
		}
		midway := fault.Kind == paused && fault.From < e.Probes[len(e.Probes)-1].Answered
		throughout := fault.Kind != cutOff && fault.From+takesHold < sent && returned < fault.To // a cut is noted before it is made
		if midway || throughout || fault.From+noticeWithin < sent {
			return fault, true
		}
	}
	return fault{}, false
}
