package history

// This file tests promises 3 and 4: one verdict for each challenge, and an audit log that has them all, in order.

import "slices"

// tenantLog is what a Checker keeps of one tenant's log.
type tenantLog struct {
	// last and lastSavedMs are the number and the date of its newest verdict.
	last        uint64
	lastSavedMs int64
	// returned has when verdicts first reached their clients. submitted has, mirrored, when they were first submitted.
	returned, submitted frontier
	// expected has, by number, the reads whose verdict the log has yet to show.
	expected map[uint64][]Read
}

func (k *Checker) logOf(tenant string) *tenantLog {
	if k.logs[tenant] == nil {
		k.logs[tenant] = &tenantLog{expected: map[uint64][]Read{}}
	}
	return k.logs[tenant]
}

// noteTimes notes the times between which a verdict must have been saved.
func (log *tenantLog) noteTimes(c *Check, seq uint64) {
	log.submitted.add(event{c.FirstSentMs(), seq}.mirrored())
	if returned := c.Verdict(); returned != nil {
		log.returned.add(event{returned.GotMs, seq})
	}
}

// verifyAnswers requires that all of a check's verdicts, returned or saved, are the same.
func (r *Record) verifyAnswers(found *Violations) {
	for i, saved := range r.Saved {
		c := &r.Checks[i]
		first := c.Verdict()
		for _, a := range c.Answers {
			if a.IsVerdict() && (a.Seq != first.Seq || a.Outcome != first.Outcome || a.Reason != first.Reason) {
				found.Add(TwoVerdicts, "%s got %s as number %d, and %s as number %d", c.Challenge, first.Outcome, first.Seq, a.Outcome, a.Seq)
			}
		}
		if saved == nil {
			continue
		}
		if saved.Tenant != c.Tenant || saved.Region != c.Region ||
			first != nil && (saved.Seq != first.Seq || saved.Outcome != first.Outcome || saved.Reason != first.Reason) {
			found.Add(VerdictChanged, "%s, of %s in %s, was returned as %+v but saved as %s, number %d of %s in %s",
				c.Challenge, c.Tenant, c.Region, first, saved.Outcome, saved.Seq, saved.Tenant, saved.Region)
		}
	}
}

// Expect requires that the verdicts which some reads showed are given to Add or Reread from now on, unchanged.
func (k *Checker) Expect(reads []Read) {
	for _, read := range reads {
		if log := k.logOf(read.Tenant); read.Seq > 0 {
			log.expected[read.Seq] = append(log.expected[read.Seq], read)
		}
	}
}

// Reread takes a verdict that has been read again, and is only compared with what is expected.
func (k *Checker) Reread(v *Verdict) {
	expected := k.logOf(v.Tenant).expected
	if reads := expected[v.Seq]; reads != nil {
		expected[v.Seq] = slices.DeleteFunc(reads, func(read Read) bool { return read.Challenge == v.Challenge })
	}
}

// verifyOrder requires that a verdict returned before another was submitted comes first in the log. A read must have
// shown every verdict returned before it began, and nothing that later changed.
func (k *Checker) verifyOrder(reads []Read, skewMs float64) {
	for _, read := range reads {
		if returned := k.logOf(read.Tenant).returned.highestBefore(read.SentMs - skewMs); returned.seq > read.Seq {
			k.found.Add(StaleRead, "%s: a read at %.3f ms ended at number %d, but %d had been returned", read.Tenant, read.SentMs, read.Seq, returned.seq)
		}
	}
	for tenant, log := range k.logs {
		for _, e := range log.submitted.prune() {
			submitted := e.mirrored()
			if returned := log.returned.highestBefore(submitted.ms - skewMs); returned.seq > submitted.seq {
				k.found.Add(AuditAgainstTime, "%s: number %d was returned at %.3f ms, yet follows number %d, first submitted at %.3f ms",
					tenant, returned.seq, returned.ms, submitted.seq, submitted.ms)
			}
		}
		for _, unmet := range log.expected {
			for _, read := range unmet {
				k.found.Add(VerdictChanged, "%s: a read at %.3f ms showed %s as number %d, and the final log does not", tenant, read.SentMs, read.Challenge, read.Seq)
			}
		}
	}
}
