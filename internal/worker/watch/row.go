package watch

import (
	"cmp"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/worker/watch/state"
)

// history is what a statement says of one enrolment.
type history struct {
	stamp     string
	parts     []*part
	incidents []spell
}

// part is an unbroken time under one version of an enrolment.
type part struct {
	version string
	// of is that version. It is nil if 0.2.0 erased the server, which deleted its versions.
	of *server
	// exact is false for days that 0.2.0 counted, in which the version may have changed unrecorded.
	exact        bool
	fromMs, toMs int64
	counts
	// days has what was measured in each of its days. It is empty if earlier rules counted them.
	days []measuredDay
}

// A measuredDay is what one account measured of the day that began at fromMs.
type measuredDay struct {
	*measured
	fromMs int64
}

// counts are what accounts add up to.
type counts struct {
	api.Times
	checks, confirmed int
	confirmation      state.Citation
	slots             excusedSlots
	// uncounted says that slots leaves out some of the time.
	uncounted bool
}

func (c *counts) add(more counts) {
	if c.StateMs == nil {
		c.StateMs = map[api.ServerState]int64{}
	}
	for in, ms := range more.StateMs {
		c.StateMs[in] += ms
	}
	c.FlaggedMs, c.checks, c.confirmed = c.FlaggedMs+more.FlaggedMs, c.checks+more.checks, c.confirmed+more.confirmed
	c.confirmation, c.slots = cmp.Or(more.confirmation, c.confirmation), c.slots.plus(more.slots)
	c.uncounted = c.uncounted || more.uncounted
}

// add takes in its next account, and reports whether that began a part. It keeps the citations that citable returns.
func (h *history) add(version string, a *account, d *day, citable func(state.Citation) state.Citation) (began bool) {
	next := part{version: version, exact: a.FromMs != 0, fromMs: cmp.Or(a.FromMs, d.FromMs), toMs: a.FromMs}
	if n := len(h.parts); n == 0 || !h.parts[n-1].goesOnAs(&next, a) {
		h.parts, began = append(h.parts, &next), true
	}
	p := h.parts[len(h.parts)-1]
	p.add(counts{checks: a.Checks, confirmed: a.Confirmed, confirmation: citable(a.Confirmation), slots: a.Slots})
	if a.Measured != nil {
		p.days = append(p.days, measuredDay{a.Measured, d.FromMs})
	}
	for _, s := range a.Spells {
		if s.Ms > 0 {
			p.StateMs[s.State] += s.Ms
		}
		p.toMs += s.Ms
		p.uncounted = p.uncounted || s.Standing == slotsUncounted
		if s.Flagged() {
			p.FlaggedMs += s.Ms
			s.Cited = citable(s.Cited)
			h.note(s, d.FromMs)
		}
	}
	if !p.exact {
		p.toMs = d.endMs()
	}
	return began
}

// goesOnAs reports whether the next account, which would begin a part, is more of this one.
func (p *part) goesOnAs(next *part, a *account) bool {
	return p.version == next.version && p.exact == next.exact && p.toMs == next.fromMs && p.isMeasured() == (a.Measured != nil)
}

func (p *part) isMeasured() bool { return len(p.days) > 0 }

// note adds flagged time to the incident of that cause on that day or the one before, or else begins one.
func (h *history) note(s spell, dayFromMs int64) {
	i := slices.IndexFunc(h.incidents, func(open spell) bool {
		return open.ToMs > dayFromMs-dayMs && open.Standing == s.Standing
	})
	if i < 0 {
		h.incidents = append(h.incidents, s)
		return
	}
	open := &h.incidents[i]
	if open.Stretches += s.Stretches; open.ToMs == s.FromMs {
		open.Stretches--
	}
	open.ToMs = max(open.ToMs, s.ToMs)
	open.Ms += s.Ms
	if s.State == api.StateOutside {
		open.Cited = cmp.Or(open.Cited, s.Cited)
	}
}

// know gives a part its version, which also bounds one that 0.2.0 counted.
func (p *part) know(version *server) {
	if p.of = version; !p.exact {
		p.fromMs = max(p.fromMs, version.SinceMs)
		p.toMs = max(p.fromMs, min(p.toMs, cmp.Or(version.Ended.AtMs, version.UntilMs, p.toMs)))
	}
}

// row is an unbroken time in which all that a statement shows of a server's enrolment stayed the same.
type row struct {
	api.ServerStatement
	counts counts
	// dataSinceMs tells its commitment from the next. Without it, that was enrolled before guessable data was refused.
	dataSinceMs int64
	// owner is the same for all the rows of one name, even after its erasure.
	owner string
	parts []*part
	// runs are those between its own clean slots.
	runs uncleanRuns
}

func (r *row) slotMs() int64 {
	return api.SlotLength(time.Duration(r.IntervalSeconds) * time.Second).Milliseconds()
}

func (h *history) rows() (rows []*row) {
	for _, p := range h.parts {
		s := cmp.Or(p.of, &server{ErasedAs: h.stamp})
		next := &row{owner: s.ErasedAs, dataSinceMs: s.DataSinceMs, ServerStatement: api.ServerStatement{
			Name: cmp.Or(s.Name, api.ErasedServer), Region: s.Region, Site: s.Site, Enrolment: h.stamp, Proof: s.Proof(), From: instant(p.fromMs),
		}}
		if p.exact {
			next.IntervalSeconds = s.IntervalSeconds
		}
		if n := len(rows) - 1; n < 0 || !rows[n].To.Equal(next.From) || rows[n].Site != next.Site || rows[n].IntervalSeconds != next.IntervalSeconds ||
			rows[n].dataSinceMs != s.DataSinceMs || rows[n].parts[0].isMeasured() != p.isMeasured() {
			rows = append(rows, next)
		}
		r := rows[len(rows)-1]
		r.counts.add(p.counts)
		r.parts = append(r.parts, p)
		r.To, r.Times, r.Checks, r.Confirmed = instant(p.toMs), r.counts.Times, r.counts.checks, r.counts.confirmed
		if commitment, err := dataproof.Parse(s.Data); err == nil && p.exact {
			r.use(api.CommitmentUse{
				Data: s.Data, Bytes: int64(commitment.Blocks) * dataproof.BlockSize, EnrolledAt: instant(s.DataSinceMs), From: next.From, To: r.To,
			})
		}
	}
	for _, r := range rows {
		r.sumUp()
	}
	return rows
}

// sumUp gives a whole row its distance and its slots. Data that 0.2.0 committed gets no credit, as a host may be able to guess all of it.
func (r *row) sumUp() {
	var sum measured
	distances := leastDistances{}
	for _, p := range r.parts {
		for _, each := range p.days {
			sum.join(each.measured, r.slotMs())
			distances.add(each)
		}
	}
	r.runs = sum.Runs
	r.MaxKmOutside = distances.worst()
	switch guessable := r.dataSinceMs == 0; {
	case r.Proof != api.ProofData:
	case r.parts[0].isMeasured():
		r.Sampling = sum.sampling(r.Confirmed > 0, guessable)
	default:
		r.Sampling = r.counts.slots.sampling(r.Confirmed > 0 && !guessable, r.FlaggedMs > 0 || r.counts.uncounted)
	}
}

func (r *row) use(next api.CommitmentUse) {
	if n := len(r.Commitments) - 1; n >= 0 && r.Commitments[n].Data == next.Data {
		r.Commitments[n].To = next.To
	} else {
		r.Commitments = append(r.Commitments, next)
	}
}
