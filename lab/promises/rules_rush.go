package main

import "slices"

const (
	rushRefused = "asks of a rush that were told overloaded"
	// longestQueue is the pause that docs/admission.md says is absorbed. No such wait may stand.
	longestQueue = 750 * millisecond
	// A rush must ask for at least leastOverload times what the ledger saves.
	leastOverload = 4
)

// judgeRushes checks that too much load cost refusals, and nothing else. Its limits are loose, so that they hold on a busy machine.
func (f *findings) judgeRushes() {
	for _, c := range f.Checks {
		if c.Kind == rushKind && f.savedBy[c.Challenge.ID] == nil && !f.lost[c.Challenge.ID] {
			f.breaks("2 a check that got a challenge finishes", "%s, asked at %d", c.Challenge.ID, c.Asked.Sent)
		}
	}
	for _, r := range f.Rushes {
		steady := period{From: r.Steady, To: r.Ended}
		if r.Steady == 0 || r.Ended-r.Steady < 5*second {
			f.breaks("2 overload never stops the verdicts", "the first came too late, for a rush that ended at %d", r.Ended)
			continue
		}
		if r.Terms[0] == 0 || r.Terms[0] != r.Terms[1] {
			f.breaks("2 overload causes no election", "the term went from %d to %d", r.Terms[0], r.Terms[1])
		}
		f.judgeFlow(steady)
		f.judgeShares(steady)
	}
}

// judgeFlow requires in every second half the verdicts of the median one, and no standing queue.
func (f *findings) judgeFlow(p period) {
	counts, waits := make([]int, (p.To-p.From)/second), []instant{}
	for _, c := range f.Checks {
		if sent, returned := c.span(); p.From <= returned && returned < p.From+instant(len(counts))*second {
			counts[(returned-p.From)/second]++
			waits = append(waits, returned-sent)
		}
	}
	usual := percentile(counts, 50)
	if usual == 0 || slices.Min(counts) < usual/2 {
		f.breaks("2 overload never stops the verdicts", "each second from %d had %v", p.From, counts)
		return
	}
	if wait := percentile(waits, 90); wait > longestQueue {
		f.breaks("2 overload leaves no queue standing", "a tenth of the verdicts from %d took over %d ms", p.From, wait/millisecond)
	}
	if usual*leastOverload > rushRate {
		f.breaks("0 the run tests every promise", "the ledger saved %d a second of the rush's %d", usual, rushRate)
	}
	f.seen["verdicts in a rush's median second"] = usual
	f.seen["verdicts in a rush's worst second"] = slices.Min(counts)
	f.seen["ms for a verdict in a rush, at p99"] = int(percentile(waits, 99) / millisecond)
}

// judgeShares requires that the other tenant gets nine tenths of its asks in the rush, and both do just after it.
func (f *findings) judgeShares(p period) {
	calm := period{From: p.To + instant(calmWithin.Microseconds())}
	calm.To = calm.From + 3*second
	var small, after struct{ issued, refused int }
	for _, c := range f.Checks {
		if p.holds(c.Asked) && c.Tenant == tenants[1] {
			small.issued++
		} else if calm.holds(c.Asked) {
			after.issued++
		}
	}
	for _, r := range f.Refused {
		switch {
		case p.holds(r) && r.Asker == tenants[1]:
			small.refused++
		case p.holds(r) && r.Code == "overloaded":
			f.seen[rushRefused]++
		case calm.holds(r):
			after.refused++
		}
	}
	if small.issued <= 9*small.refused {
		f.breaks("2 one tenant's rush leaves another its share", "from %d: %+v", p.From, small)
	}
	if after.issued <= 9*after.refused {
		f.breaks("2 the service is normal once the load falls", "from %d: %+v", calm.From, after)
	}
}
