package main

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
)

// A challenge lives 30 s, on a ledger's clock that may run 5% slow. The rest allows for its coordinator's estimate of it.
const longestLife = 33 * second

// judgeReplies checks what asks and submissions were told.
func (f *findings) judgeReplies() {
	for _, r := range f.Refused {
		f.judgeRefusal("asks", r)
	}
	f.judgeSecondLooks()
	for _, b := range f.Flood {
		if !b.ok() {
			f.judgeRefusal("asks", b.reply)
		}
	}
	for _, r := range f.Reads {
		if !r.ok() && (r.Kind != readOne && r.Proof == nil || r.Status != http.StatusNotFound) {
			f.judgeRefusal("reads", r.reply)
		}
	}
	for _, e := range f.Erasures {
		if !e.ok() {
			f.judgeRefusal("erasures", e.reply)
		}
	}
	for _, c := range f.Checks {
		f.seen["clients "+c.Kind]++
		s := f.savedBy[c.Challenge.ID]
		f.judgeSubmissions(c, s)
		if s == nil {
			continue
		}
		if sent, _ := c.span(); sent-c.Asked.Ended > longestLife {
			f.breaks("1 a measurement is fresh", "%s was submitted %d ms after its issue", c.Challenge.ID, (sent-c.Asked.Ended)/millisecond)
		}
		if !slices.ContainsFunc(c.Submissions, s.cameFrom) {
			f.breaks("3 a verdict comes from one submission", "%s", c.Challenge.ID)
		}
	}
}

// unreadable says that the cluster had been recovered with new keys since the check's issue, so that nobody can open its token.
func (f *findings) unreadable(c *check, r reply) bool {
	return slices.ContainsFunc(f.Losses, func(l loss) bool { return l.NewKeys && c.Asked.Ended < l.To && l.To < r.Ended })
}

const (
	secondLooks = "second looks"
	streamed    = "verdicts returned on a stream"
)

// judgeSecondLooks allows no third. Each look is otherwise an ordinary check.
func (f *findings) judgeSecondLooks() {
	for _, r := range f.NoLooks {
		allowed := []string{"no_second_look"}
		if first := f.checks[r.After]; first != nil && f.unreadable(first, r.reply) {
			allowed = append(allowed, "bad_token")
		}
		f.judgeRefusal("asks for a second look", r.reply, allowed...)
	}
	seconds := map[string]bool{}
	for _, c := range f.Checks {
		if c.Ask.After != nil {
			f.seen[secondLooks]++
			if seconds[c.Challenge.Token] = true; seconds[c.Ask.After.Token] {
				f.breaks("2 a second look leads to no third", "%s", c.Challenge.ID)
			}
		}
	}
}

// judgeRefusal allows retry-later, silence, and the codes given.
func (f *findings) judgeRefusal(what string, r reply, codes ...string) {
	if r.Status == 0 {
		f.seen[what+" unanswered"]++
		return
	}
	f.seen[fmt.Sprint(what, " ", r.Status, " ", r.Code)]++
	later := r.retryLater() && r.RetryAfter && slices.Contains([]string{"overloaded", "subject_limit", "no_coverage", "unavailable"}, r.Code)
	if !later && !slices.Contains(codes, r.Code) {
		f.breaks("2 trouble is retry-later", "%s: %+v", what, r)
	}
}

// mayBeSetAside says that the check could have had a verdict among the last entries before a force or a restore, when it got the reply.
func (f *findings) mayBeSetAside(c *check, r reply) bool {
	sent, settled := never, r.Ended
	for _, sub := range c.Submissions {
		if sent = min(sent, sub.Sent); sub.ok() || sub.Code == "challenge_expired" {
			settled = min(settled, sub.Ended)
		}
	}
	return slices.ContainsFunc(f.Losses, func(l loss) bool {
		// A loss that takes no returned verdict does not say when the ledger stopped.
		open := l.From == l.To || l.From < c.Asked.Ended+longestLife
		return !l.Unnoticed && sent < l.To && l.From < settled && open
	})
}

func (f *findings) judgeSubmissions(c *check, s *saved) {
	allowed, returned := []string{"challenge_expired"}, 0
	if c.Kind == "forger" || c.Kind == "replayer" {
		allowed = append(allowed, "bad_report")
	}
	for _, sub := range c.Submissions {
		v, allowed := sub.Verdict, allowed
		if f.mayBeSetAside(c, sub.reply) {
			allowed = append(slices.Clip(allowed), "verdict_set_aside")
		}
		if f.unreadable(c, sub.reply) {
			allowed = []string{"bad_token"}
		}
		switch {
		case !sub.ok() || v == nil:
			f.judgeRefusal("submissions", sub.reply, allowed...)
			if sub.Status == http.StatusGone && s != nil {
				f.breaks("3 expired means no verdict", "%s", c.Challenge.ID)
			}
			if sub.Status == http.StatusGone && f.lost[c.Challenge.ID] {
				f.seen[lostExpired]++
			}
		case s == nil: // findLost has it
		case !f.sameToken(c, s, v) || v.Challenge != s.Challenge || v.Tenant != s.Tenant || v.Seq != s.Seq || v.Outcome != s.Outcome:
			f.breaks("3 a challenge has one verdict", "%s was %s at %d, and is %s at %d", s.Challenge, v.Outcome, v.Seq, s.Outcome, s.Seq)
		default:
			if returned++; sub.Streamed {
				f.seen[streamed]++
			}
		}
	}
	f.seen["repeated verdicts"] += max(0, returned-1)
}

// sameToken allows one whole token for a challenge. A redacted verdict must have that token's place in the chain.
func (f *findings) sameToken(c *check, s *saved, v *verdict) bool {
	if !s.redacted {
		return v.Token == s.token
	}
	return f.open(v.signed()).Chain == s.Chain && (v.Redacted != nil || v.Token == c.firstToken())
}

// firstToken gives the first whole token that was returned, if any was.
func (c *check) firstToken() string {
	for _, sub := range c.Submissions {
		if sub.Verdict != nil && sub.Verdict.Token != "" {
			return sub.Verdict.Token
		}
	}
	return ""
}

// cameFrom says that the submission was not turned away, and holds every report of the verdict.
func (s *saved) cameFrom(sub submission) bool {
	for _, m := range s.evidence.Measurements {
		if m.Report != nil && !slices.ContainsFunc(sub.Reports, func(r []byte) bool { return bytes.Equal(r, m.Report) }) {
			return false
		}
	}
	return sub.ok() || !sub.definite()
}
