package history

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// Rule names one way to break a promise.
type Rule struct {
	// Promise is the number of the promise, or 0 for a rule about the run itself.
	Promise int    `json:"promise,omitzero"`
	Name    string `json:"rule"`
}

// The rules. README.md says what each means.
var (
	CheaterConfirmed   = Rule{1, "cheater_confirmed"}
	HonestRejected     = Rule{1, "honest_rejected"}
	ShortRoundTrip     = Rule{1, "short_round_trip"}
	DiscMissesProver   = Rule{1, "disc_misses_prover"}
	NeverMeasured      = Rule{1, "never_measured"}
	FaultyCounted      = Rule{1, "faulty_verifier_counted"}
	FalseFigure        = Rule{1, "false_figure"}
	WrongProof         = Rule{1, "wrong_proof"}
	NoAnchor           = Rule{1, "decided_without_anchor"}
	RestsOnOne         = Rule{1, "decided_on_one_verifier"}
	JudgedDifferently  = Rule{1, "judged_differently"}
	ConfirmedOnTooFew  = Rule{2, "confirmed_on_too_few"}
	ConfirmedFromASide = Rule{2, "confirmed_unsurrounded"}
	NoReason           = Rule{2, "no_reason"}
	TwoVerdicts        = Rule{3, "two_verdicts"}
	ChallengeRepeated  = Rule{3, "challenge_repeated"}
	VerdictLost        = Rule{4, "verdict_lost"}
	VerdictChanged     = Rule{4, "verdict_changed"}
	VerdictUnasked     = Rule{4, "verdict_unasked"}
	AuditGap           = Rule{4, "audit_gap"}
	AuditAgainstTime   = Rule{4, "audit_against_real_time"}
	StaleRead          = Rule{4, "stale_read"}
	BadToken           = Rule{4, "bad_token"}
	AuditUnreadable    = Rule{4, "audit_unreadable"}
	NodeDied           = Rule{0, "node_died"}
	FaultNotDone       = Rule{0, "fault_not_done"}
	HostLost           = Rule{0, "host_lost"}
	NobodyConfirmed    = Rule{0, "nobody_confirmed"}
)

// maxExamples keeps the report short when a bug breaks a rule a million times.
const maxExamples = 5

// Violation is a rule that was broken.
type Violation struct {
	Rule
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations collects broken rules. The zero value is ready, and safe for concurrent use.
type Violations struct {
	mu     sync.Mutex
	broken map[Rule]*Violation
}

// Add notes one breach of a rule.
func (v *Violations) Add(rule Rule, format string, args ...any) {
	v.update(rule, func(entry *Violation) {
		if entry.Count++; len(entry.Examples) < maxExamples {
			entry.Examples = append(entry.Examples, fmt.Sprintf(format, args...))
		}
	})
}

// AddEach notes a breach for each of the errors that err joins.
func (v *Violations) AddEach(rule Rule, err error) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, one := range joined.Unwrap() {
			v.AddEach(rule, one)
		}
	} else if err != nil {
		v.Add(rule, "%v", err)
	}
}

// Merge takes in what another machine found.
func (v *Violations) Merge(others []Violation) {
	for _, other := range others {
		v.update(other.Rule, func(entry *Violation) {
			entry.Count += other.Count
			entry.Examples = append(entry.Examples, other.Examples...)
			entry.Examples = entry.Examples[:min(len(entry.Examples), maxExamples)]
		})
	}
}

func (v *Violations) update(rule Rule, change func(*Violation)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.broken == nil {
		v.broken = map[Rule]*Violation{}
	}
	if v.broken[rule] == nil {
		v.broken[rule] = &Violation{Rule: rule}
	}
	change(v.broken[rule])
}

// List returns the broken rules, by promise.
func (v *Violations) List() []Violation {
	v.mu.Lock()
	defer v.mu.Unlock()
	var list []Violation
	for _, entry := range v.broken {
		list = append(list, *entry)
	}
	slices.SortFunc(list, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Name, b.Name))
	})
	return list
}
