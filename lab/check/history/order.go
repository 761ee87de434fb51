package history

// This file tests promises 3 and 4: one verdict for each challenge, and an audit log that has them all, in order.

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

func (r *Record) verifyOnce(found *Violations) {
	asked := make(map[string]bool, len(r.Checks)) // true once a verdict for it was seen in the audit log
	for i := range r.Checks {
		c := &r.Checks[i]
		if c.Challenge == "" {
			continue
		}
		if _, again := asked[c.Challenge]; again {
			found.Add(ChallengeRepeated, "%s was issued twice", c.Challenge)
		}
		asked[c.Challenge] = false
		first := c.Verdict()
		for _, a := range c.Answers {
			if a.IsVerdict() && (a.Seq != first.Seq || a.Outcome != first.Outcome || a.Reason != first.Reason) {
				found.Add(TwoVerdicts, "%s got %s as number %d, and %s as number %d", c.Challenge, first.Outcome, first.Seq, a.Outcome, a.Seq)
			}
		}
	}
	for i := range r.Audit {
		v := &r.Audit[i]
		switch audited, known := asked[v.Challenge]; {
		case !known:
			found.Add(VerdictUnasked, "%s is number %d of %s, but no client had that challenge", v.Challenge, v.Seq, v.Tenant)
		case audited:
			found.Add(TwoVerdicts, "%s is in the audit log again, as number %d of %s", v.Challenge, v.Seq, v.Tenant)
		}
		asked[v.Challenge] = true
	}
}

// commit is a saved verdict with the time between which it must have been saved.
type commit struct {
	challenge string
	seq       uint64
	// notBefore is when it was first submitted, and notAfter when it was first returned.
	notBefore, notAfter float64
}

func (r *Record) verifyAudit(found *Violations) {
	logs := map[string][]commit{}
	last, jumps, restarts := map[string]uint64{}, map[string]int{}, r.majorityRestarts()
	for i := range r.Audit {
		v := &r.Audit[i]
		if v.Seq > max(last[v.Tenant]+1, firstJumpedSeq) && jumps[v.Tenant] < restarts {
			jumps[v.Tenant]++
		} else if v.Seq != last[v.Tenant]+1 {
			found.Add(AuditGap, "%s: number %d follows number %d", v.Tenant, v.Seq, last[v.Tenant])
		}
		last[v.Tenant] = v.Seq
		logs[v.Tenant] = append(logs[v.Tenant], commit{v.Challenge, v.Seq, math.Inf(-1), math.Inf(1)})
	}
	for i, saved := range r.Saved() {
		c := &r.Checks[i]
		returned := c.Verdict()
		if saved == nil {
			if returned != nil {
				found.Add(VerdictLost, "%s was returned as number %d of %s at %.1f ms", c.Challenge, returned.Seq, c.Tenant, returned.GotMs)
			}
			continue
		}
		if saved.Tenant != c.Tenant || saved.Region != c.Region ||
			returned != nil && (saved.Seq != returned.Seq || saved.Outcome != returned.Outcome || saved.Reason != returned.Reason) {
			found.Add(VerdictChanged, "%s, of %s in %s, was returned as %+v but saved as %s, number %d of %s in %s",
				c.Challenge, c.Tenant, c.Region, returned, saved.Outcome, saved.Seq, saved.Tenant, saved.Region)
		}
		if entry := at(logs[saved.Tenant], saved.Seq); entry != nil && entry.challenge == c.Challenge {
			entry.notBefore = c.FirstSentMs()
			if returned != nil {
				entry.notAfter = returned.GotMs
			}
		}
	}
	for tenant, log := range logs {
		r.verifyRealTime(tenant, log, found)
	}
	r.verifyReads(logs, found)
}

// firstJumpedSeq is below every number that follows a jump.
const firstJumpedSeq = 1e15

// majorityRestarts counts the times that most replicas were dead at once. Each lets the numbers jump once.
func (r *Record) majorityRestarts() (restarts int) {
	deaths := slices.DeleteFunc(slices.Clone(r.Faults), func(f Fault) bool {
		return !slices.Contains(r.Replicas, f.Node) || !slices.Contains([]string{"kill", "wipe", "rewind"}, f.Do)
	})
	slices.SortFunc(deaths, func(a, b Fault) int { return cmp.Compare(a.FromMs, b.FromMs) })
	for i, death := range deaths {
		stillDead := slices.DeleteFunc(slices.Clone(deaths[:i]), func(earlier Fault) bool { return earlier.ToMs < death.FromMs })
		if len(stillDead) == len(r.Replicas)/2 {
			restarts++
		}
	}
	return restarts
}

// at returns a log's entry with that sequence number, or nil.
func at(log []commit, seq uint64) *commit {
	i, found := slices.BinarySearchFunc(log, seq, func(c commit, seq uint64) int { return cmp.Compare(c.seq, seq) })
	if !found {
		return nil
	}
	return &log[i]
}

// verifyRealTime requires that a verdict returned before another was submitted comes first in the log.
func (r *Record) verifyRealTime(tenant string, log []commit, found *Violations) {
	latest := log[0]
	for _, c := range log {
		if c.notAfter+r.SkewMs < latest.notBefore {
			found.Add(AuditAgainstTime, "%s: %s was returned at %.3f ms, yet follows %s, first submitted at %.3f ms",
				tenant, c.challenge, c.notAfter, latest.challenge, latest.notBefore)
		}
		if c.notBefore > latest.notBefore {
			latest = c
		}
	}
}

// verifyReads requires that a read showed every verdict returned before it began, and nothing that later changed.
func (r *Record) verifyReads(logs map[string][]commit, found *Violations) {
	// A verdict is saved no later than any that follows it. With that, notAfter never falls along the log.
	for _, log := range logs {
		for i := len(log) - 2; i >= 0; i-- {
			log[i].notAfter = min(log[i].notAfter, log[i+1].notAfter)
		}
	}
	for _, read := range r.Reads {
		log := logs[read.Tenant]
		returned := sort.Search(len(log), func(i int) bool { return log[i].notAfter+r.SkewMs >= read.SentMs })
		if returned > 0 && read.Seq < log[returned-1].seq {
			found.Add(StaleRead, "%s: a read at %.3f ms ended at number %d, but %d had been returned", read.Tenant, read.SentMs, read.Seq, log[returned-1].seq)
		}
		if entry := at(log, read.Seq); read.Seq > 0 && (entry == nil || entry.challenge != read.Challenge) {
			found.Add(VerdictChanged, "%s: a read at %.3f ms showed %s as number %d, and the final log does not", read.Tenant, read.SentMs, read.Challenge, read.Seq)
		}
	}
}
