package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"slices"
)

// chainHash is the formula of docs/auditor.md. The body is the record's hash.
func chainHash(previous [32]byte, seq uint64, savedMs int64, body []byte) [32]byte {
	return sha256.Sum256(slices.Concat([]byte("regioncheck chain v1\x00"), previous[:],
		binary.BigEndian.AppendUint64(nil, seq), binary.BigEndian.AppendUint64(nil, uint64(savedMs)), body))
}

// judgeLogs checks each tenant's final log, against which everything else is then held.
func (f *findings) judgeLogs() {
	for _, tenant := range tenants {
		if !f.Verified[tenant] {
			f.breaks("4 the export verifies", "%s", tenant)
		}
		var chain [32]byte
		var previous *saved
		f.trees[tenant] = &tree{}
		for _, v := range f.Logs[tenant] {
			s := &saved{claims: f.open(v.signed()), token: v.Token, redacted: v.Redacted != nil}
			if v.Evidence != nil {
				s.evidence = *v.Evidence
			}
			if !f.follows(previous, s) {
				f.breaks("4 the log has no gaps and is in order", "%s %d, saved at %d", tenant, s.Seq, s.SavedMs)
			}
			body := new(sha256.Sum256(s.evidence.Record))[:]
			if s.redacted {
				body, _ = hex.DecodeString(s.EvidenceHash)
			}
			chain, previous = chainHash(chain, s.Seq, s.SavedMs, body), s
			f.trees[tenant].add(s.Seq, s.Chain)
			if s.Chain != hex.EncodeToString(chain[:]) || s.EvidenceHash != hex.EncodeToString(body) {
				f.breaks("4 the chain covers every record", "%s %d", tenant, s.Seq)
			}
			f.judgeSaved(tenant, s)
		}
	}
}

// follows allows numbers to jump where a history begins, and dates to go back where clocks were wrong.
func (f *findings) follows(before, s *saved) bool {
	last := cmp.Or(before, &saved{})
	c := f.checks[s.Challenge]
	setBack := c != nil && f.excused(c.Asked.Sent, c.Asked.Ended, clocksBehind, clocksAllWrong)
	return (s.Seq == last.Seq+1 || s.Seq > last.Seq && f.mayJump(before, s)) && (s.SavedMs >= last.SavedMs || setBack)
}

func (f *findings) judgeSaved(tenant string, s *saved) {
	f.logs[tenant] = append(f.logs[tenant], s)
	f.seen["verdicts "+s.Outcome]++
	if f.savedBy[s.Challenge] != nil {
		f.breaks("3 a challenge has one verdict", "%s is in the log twice", s.Challenge)
	}
	f.savedBy[s.Challenge] = s
	c := f.checks[s.Challenge]
	if c == nil || c.Tenant != tenant || s.Tenant != tenant || s.Region != c.Ask.Region || !s.redacted &&
		(s.Subject != c.Ask.Subject || s.SubjectKey != c.Ask.SubjectKey || s.Context != c.Ask.Context && !c.ByAgent) {
		f.breaks("4 a log holds only what its tenant asked", "%s %d", tenant, s.Seq)
	}
}

func (s *saved) entry() entry { return entry{s.Seq, s.Challenge, s.Outcome, s.Chain} }

// judgeReads checks that submissions and reads together fit one order, which is the log's.
func (f *findings) judgeReads() {
	for _, tenant := range tenants {
		given := f.given(tenant)
		for _, s := range f.logs[tenant] {
			if c := f.checks[s.Challenge]; c != nil {
				sent, returned := c.span()
				if given.before(sent) >= s.Seq {
					f.breaks("4 the log is in commit order", "%s %d was submitted after %d was given", tenant, s.Seq, given.before(sent))
				}
				if f.majorityGone(sent, returned) {
					f.breaks("4 a verdict needs a majority", "%s %d", tenant, s.Seq)
				}
			}
		}
		for _, e := range f.Erasures {
			if e.Tenant == tenant && e.ok() && e.UpTo < given.before(e.Sent) {
				f.breaks("4 an erasure covers every returned verdict", "%s: it went up to %d after %d was given", tenant, e.UpTo, given.before(e.Sent))
			}
		}
		for _, r := range f.Reads {
			if r.Tenant == tenant && r.definite() {
				f.seen["reads "+r.Kind]++
				f.judgeRead(r, given.before(r.Sent))
			}
		}
	}
}

func (f *findings) given(tenant string) ratchet {
	var notches []notch
	for _, c := range f.Checks {
		for _, s := range c.Submissions {
			if c.Tenant == tenant && s.Verdict != nil && !f.lost[c.Challenge.ID] {
				notches = append(notches, notch{s.Ended, s.Verdict.Seq})
			}
		}
	}
	for _, r := range f.Reads {
		for _, e := range slices.Backward(r.Entries) {
			if r.Tenant == tenant && !f.lost[e.Challenge] {
				notches = append(notches, notch{r.Ended, e.Seq})
				break
			}
		}
	}
	return newRatchet(notches)
}

// judgeRead checks one read, which must hold every verdict up to floor.
func (f *findings) judgeRead(r read, floor uint64) {
	if r.Kind == readOne && f.lost[r.Challenge] && f.checks[r.Challenge] != nil && f.checks[r.Challenge].Tenant == r.Tenant {
		return // findLost has it
	}
	r, log, beforeLoss := f.asRead(r)
	switch {
	case r.Kind == readOne:
		f.judgeLookup(r, floor)
	case r.Proof != nil:
		f.judgeTreeProof(r)
	case !r.ok(): // judgeReplies has it
	case r.Failure != "" && !f.citesMisdated(r):
		f.breaks("4 the export verifies", "%s: a %s: %s", r.Tenant, r.Kind, r.Failure)
	case r.Kind == readCheckpoint:
		f.judgeCheckpoint(r, log, beforeLoss, floor)
	case r.Kind == readStatement:
		f.judgeStatement(r, log, beforeLoss)
	case r.Kind == readExtract:
		f.judgeNote(r, r.Note, log, beforeLoss, floor)
		f.judgePage(r, log, floor)
	case r.Kind == readHead:
		head := f.open(r.Head)
		if head.Seq < floor {
			f.breaks("4 a read holds every returned verdict", "%s: the head was %d after %d was given", r.Tenant, head.Seq, floor)
		}
		whole := f.logs[r.Tenant]
		i := seek(whole, head.Seq)
		kept := head.Seq == 0 || i < len(whole) && whole[i].Seq == head.Seq && whole[i].Chain == head.Chain
		if head.Tenant != r.Tenant || !kept && (!beforeLoss || seek(log, head.Seq) < len(log)) {
			f.breaks("4 what was read stays in the log", "%s: the head at %d", r.Tenant, head.Seq)
		}
	default:
		f.judgePage(r, log, floor)
	}
}

func (f *findings) judgeLookup(r read, floor uint64) {
	s := f.savedBy[r.Challenge]
	own := s != nil && s.Tenant == r.Tenant
	switch {
	case r.Status == http.StatusNotFound && own && s.Seq <= floor:
		f.breaks("4 a read holds every returned verdict", "%s %d was not found", r.Tenant, s.Seq)
	case r.ok() && (!own || !slices.Equal(r.Entries, []entry{s.entry()})):
		f.breaks("4 what was read stays in the log", "%s was shown %s", r.Tenant, r.Challenge)
	}
}

// seek gives the first of the log's verdicts whose number is at least seq.
func seek(log []*saved, seq uint64) int {
	i, _ := slices.BinarySearchFunc(log, seq, func(s *saved, seq uint64) int { return cmp.Compare(s.Seq, seq) })
	return i
}

func (f *findings) judgePage(r read, log []*saved, floor uint64) {
	reached := max(r.After, r.Next)
	if len(r.Entries) > 0 {
		reached = max(reached, r.Entries[len(r.Entries)-1].Seq)
	}
	if r.Subject != "" { // judgeErasures has what a search found of a subject who was erased
		r.Entries = slices.DeleteFunc(slices.Clone(r.Entries), func(e entry) bool { s := f.savedBy[e.Challenge]; return s != nil && s.redacted })
	}
	between := func(after, upTo uint64) (entries []entry) {
		for i := seek(log, after+1); i < len(log) && log[i].Seq <= upTo; i++ {
			if s := log[i]; (r.Subject == "" || s.Subject == r.Subject) && (r.Region == "" || s.Region == r.Region) {
				entries = append(entries, s.entry())
			}
		}
		return entries
	}
	same := func(read, kept entry) bool {
		if r.Kind == readBackup { // it shows no tokens, and so no chain
			kept.Chain = ""
		}
		return read == kept
	}
	if !slices.EqualFunc(r.Entries, between(r.After, reached), same) {
		f.breaks("4 what was read stays in the log", "%s: a %s from %d to %d", r.Tenant, r.Kind, r.After, reached)
	}
	if !r.More && len(between(reached, floor)) > 0 {
		f.breaks("4 a read holds every returned verdict", "%s: a %s ended at %d after %d was given", r.Tenant, r.Kind, reached, floor)
	}
}
