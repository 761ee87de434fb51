package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// slowRecord has six checks, ten seconds apart from 0 on.
func slowRecord() *run {
	r := soundRecord(6)
	r.Replicas = []string{"r1", "r2", "r3"}
	for i := range r.Checks {
		r.Checks[i].Answers[0].SentMs = float64(10_000 * i)
		r.Checks[i].Answers[0].GotMs = float64(10_000*i + 5)
		r.Audit[i].SavedAt = time.UnixMilli(1.8e12 + int64(10_000*i))
	}
	return r
}

func (r *run) kill(from, to float64, replicas ...string) *run {
	for _, name := range replicas {
		r.Faults = append(r.Faults, Fault{FromMs: 1000 * from, ToMs: 1000 * to, Do: "kill", Node: name})
	}
	return r
}

// renumber counts on from a number at the ith verdict.
func (r *run) renumber(i int, seq uint64) *run {
	for ; i < len(r.Audit); i++ {
		r.Audit[i].Seq, r.Checks[i].Answers[0].Seq = seq, seq
		seq++
	}
	return r
}

func (r *run) jumpAt(i int) *run { return r.renumber(i, uint64(r.Audit[i].SavedAt.UnixMicro())+1) }

// giveLastToOther makes the last verdict the first of another tenant.
func (r *run) giveLastToOther(seq uint64) {
	r.Checks[5].Tenant, r.Audit[5].Tenant = "other", "other"
	r.renumber(5, seq)
}

func TestOnlyTheDocumentedJumpIsAllowed(t *testing.T) {
	for name, test := range map[string]struct {
		allowed bool
		change  func(r *run)
	}{
		"at the restart":           {true, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(2) }},
		"at each of two":           {true, func(r *run) { r.kill(12, 15, "r1", "r2").kill(32, 35, "r2", "r3").jumpAt(2).jumpAt(4) }},
		"at the second of two":     {true, func(r *run) { r.kill(12, 15, "r1", "r2").kill(32, 35, "r2", "r3").jumpAt(4) }},
		"in two logs":              {true, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(2).giveLastToOther(1.8e15 + 20e6 + 1) }},
		"after one's restart":      {false, func(r *run) { r.kill(12, 15, "r1").jumpAt(2) }},
		"after restarts in turn":   {false, func(r *run) { r.kill(12, 13, "r1").kill(14, 15, "r2").jumpAt(2) }},
		"after two faults of one":  {false, func(r *run) { r.kill(12, 15, "r1").kill(13, 16, "r1").jumpAt(2) }},
		"before the fault":         {false, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(1) }},
		"long after it":            {false, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(3) }},
		"twice for one outage":     {false, func(r *run) { r.kill(12, 14, "r1").kill(12, 18, "r2").kill(15, 17, "r2").jumpAt(2).jumpAt(3) }},
		"to the future":            {false, func(r *run) { r.kill(12, 15, "r1", "r2").renumber(2, 2e15+1) }},
		"to the past":              {false, func(r *run) { r.kill(12, 15, "r1", "r2").renumber(2, 1.7e15+1) }},
		"and one more is missing":  {false, func(r *run) { r.kill(12, 15, "r1", "r2").renumber(2, 1.8e15+20e6+2) }},
		"in only one log":          {false, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(2).giveLastToOther(1) }},
		"to a number for each log": {false, func(r *run) { r.kill(12, 15, "r1", "r2").jumpAt(2).giveLastToOther(1.8e15 + 50e6 + 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := slowRecord()
			test.change(r)
			var want []Rule
			if !test.allowed {
				want = []Rule{AuditGap}
			}
			for feed := range feeds {
				assert.Equal(t, want, r.broken(feed), feed)
			}
		})
	}
}
