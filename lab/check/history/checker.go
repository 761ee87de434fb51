package history

import "sync"

// A Checker tests a run against the four promises, a part at a time, so that the run need not fit in memory.
//
// It joins two streams by challenge: the checks as clients saw them, in any order, and each tenant's audit log, in the
// log's order. Whichever half of a pair comes first waits for the other. A pair is tested once, and then forgotten. So
// memory holds the difference between the streams, and the challenges that never got a verdict. What still waits at
// Finish is a verdict that was lost, one that nobody asked for, or a repeat.
//
// The rules that span a run keep little: see challengeSet and frontier. It is not safe for concurrent use.
type Checker struct {
	truth Truth
	found *Violations

	checks   map[string]Check   // that await their verdict
	verdicts map[string]Verdict // that await their check
	paired   challengeSet
	logs     map[string]*tenantLog
	jumps    map[uint64]bool // the numbers that any log jumped to

	count                     int
	anyConfirmed, anyProvable bool
}

// NewChecker returns a checker that adds what is broken to found.
func NewChecker(truth Truth, found *Violations) *Checker {
	return &Checker{
		truth: truth, found: found, checks: map[string]Check{}, verdicts: map[string]Verdict{}, logs: map[string]*tenantLog{},
		jumps: map[uint64]bool{},
	}
}

// Add takes more checks, and the next verdicts of any logs. It returns those verdicts, and the checks that are now settled.
func (k *Checker) Add(checks []Check, verdicts []Verdict) *Record {
	settled := &Record{Truth: k.truth, Audit: verdicts, Checks: make([]Check, 0, len(checks)+len(checks)/4)}
	for i := range verdicts {
		k.addVerdict(&verdicts[i], settled)
	}
	for i := range checks {
		k.addCheck(&checks[i], settled)
		// A first look has a challenge and a verdict of its own, and is held to the same promises.
		if checks[i].FirstLook != nil {
			first := *checks[i].FirstLook
			first.isFirstLook = true
			k.addCheck(&first, settled)
		}
	}
	return k.verify(settled)
}

func (k *Checker) addVerdict(v *Verdict, settled *Record) {
	k.verifyNumber(v)
	k.Reread(v)
	if _, again := k.verdicts[v.Challenge]; again {
		k.savedAgain(v)
	} else if c, waits := k.checks[v.Challenge]; waits {
		delete(k.checks, v.Challenge)
		k.paired.add(v.Challenge)
		settled.add(&c, v)
	} else {
		k.verdicts[v.Challenge] = *v
	}
}

func (k *Checker) savedAgain(v *Verdict) {
	k.found.Add(TwoVerdicts, "%s is in the audit log again, as number %d of %s", v.Challenge, v.Seq, v.Tenant)
}

func (k *Checker) addCheck(c *Check, settled *Record) {
	if c.Challenge == "" {
		settled.add(c, nil)
	} else if _, again := k.checks[c.Challenge]; again {
		k.found.Add(ChallengeRepeated, "%s was issued twice", c.Challenge)
		settled.add(c, nil)
	} else if v, waits := k.verdicts[c.Challenge]; waits {
		delete(k.verdicts, c.Challenge)
		k.paired.add(c.Challenge)
		settled.add(c, &v)
	} else {
		k.checks[c.Challenge] = *c
	}
}

// Finish ends both streams, and returns the checks that have no saved verdict. It takes all the reads that were made
// during the load, and a bound on how far apart two machines' times for one moment can be.
func (k *Checker) Finish(reads []Read, skewMs float64) *Record {
	unsaved := &Record{Truth: k.truth}
	for _, hash := range k.paired.seal() {
		k.found.Add(ChallengeRepeated, "the challenge with the FNV-1a hash %016x was issued twice, and got a verdict each time", hash)
	}
	for _, c := range k.checks {
		if k.paired.has(c.Challenge) {
			k.found.Add(ChallengeRepeated, "%s was issued twice", c.Challenge)
		} else if returned := c.Verdict(); returned != nil {
			k.found.Add(VerdictLost, "%s was returned as number %d of %s at %.1f ms", c.Challenge, returned.Seq, c.Tenant, returned.GotMs)
		}
		unsaved.add(&c, nil)
	}
	for _, v := range k.verdicts {
		if k.paired.has(v.Challenge) {
			k.savedAgain(&v)
		} else {
			k.found.Add(VerdictUnasked, "%s is number %d of %s, but no client had that challenge", v.Challenge, v.Seq, v.Tenant)
		}
	}
	unsaved = k.verify(unsaved)
	if k.anyProvable && !k.anyConfirmed {
		k.found.Add(NobodyConfirmed, "none of %d checks was confirmed, though some could be", k.count)
	}
	k.verifyOrder(reads, skewMs)
	k.verifyJumps(skewMs)
	return unsaved
}

// verify tests settled checks, and returns them without the first looks. No two passes write to the same field.
func (k *Checker) verify(r *Record) *Record {
	var passes sync.WaitGroup
	for _, pass := range []func(*Violations){r.verifyOutcomes, r.verifyEvidence, r.verifyFigures, r.verifyProtections, r.verifyAnswers} {
		passes.Go(func() { pass(k.found) })
	}
	whole := &Record{Truth: k.truth, Audit: r.Audit, Checks: make([]Check, 0, len(r.Checks))}
	for i, saved := range r.Saved {
		c := &r.Checks[i]
		k.count++
		k.anyProvable = k.anyProvable || c.Provable
		k.anyConfirmed = k.anyConfirmed || c.got(Confirmed, saved)
		if saved != nil {
			k.logOf(saved.Tenant).noteTimes(c, saved.Seq)
		}
		if !c.isFirstLook {
			whole.add(c, saved)
		}
	}
	passes.Wait()
	return whole
}
