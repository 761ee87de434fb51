package watch

import (
	"cmp"
	"slices"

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
}

// counts are what accounts add up to.
type counts struct {
	api.Times
	checks, confirmed int
	confirmation      state.Citation
	slots             state.SlotCounts
}

func (c *counts) add(more counts) {
	if c.StateMs == nil {
		c.StateMs = map[api.ServerState]int64{}
	}
	for in, ms := range more.StateMs {
		c.StateMs[in] += ms
	}
	c.FlaggedMs, c.checks, c.confirmed = c.FlaggedMs+more.FlaggedMs, c.checks+more.checks, c.confirmed+more.confirmed
	c.confirmation, c.slots = cmp.Or(more.confirmation, c.confirmation), c.slots.Plus(more.slots)
}

// sampling gives credit for many slots only to a server that was never flagged in them, and none for data that 0.2.0
// committed, all of which a host may be able to guess.
func (c *counts) sampling(guessable bool) *api.Sampling {
	s := &api.Sampling{Slots: c.slots.Counted, Slow: c.slots.Slow, Missed: c.slots.Missed, UnnoticedPercent: state.UnnoticedPercent(c.slots.Counted)}
	if c.confirmed == 0 || guessable {
		s.UnnoticedPercent = 100
	} else if c.FlaggedMs > 0 {
		s.UnnoticedPercent = state.UnnoticedPercent(0)
	}
	return s
}

// add takes in its next account, and reports whether that began a part. It keeps the citations that citable returns.
func (h *history) add(version string, a *account, d *day, citable func(state.Citation) state.Citation) (began bool) {
	next := part{version: version, exact: a.FromMs != 0, fromMs: cmp.Or(a.FromMs, d.FromMs), toMs: a.FromMs}
	if n := len(h.parts); n == 0 || h.parts[n-1].version != version || h.parts[n-1].exact != next.exact || h.parts[n-1].toMs != next.fromMs {
		h.parts, began = append(h.parts, &next), true
	}
	p := h.parts[len(h.parts)-1]
	p.add(counts{checks: a.Checks, confirmed: a.Confirmed, confirmation: citable(a.Confirmation), slots: a.Slots})
	for _, s := range a.Spells {
		p.StateMs[s.State] += s.Ms
		p.toMs += s.Ms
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
	if open.ToMs, open.Ms = s.ToMs, open.Ms+s.Ms; s.State == api.StateOutside {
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
			rows[n].dataSinceMs != s.DataSinceMs {
			rows = append(rows, next)
		}
		r := rows[len(rows)-1]
		r.counts.add(p.counts)
		r.parts = append(r.parts, p)
		r.To, r.Times, r.Checks, r.Confirmed = instant(p.toMs), r.counts.Times, r.counts.checks, r.counts.confirmed
		if r.Proof == api.ProofData {
			r.Sampling = r.counts.sampling(r.dataSinceMs == 0)
		}
		if commitment, err := dataproof.Parse(s.Data); err == nil && p.exact {
			r.use(api.CommitmentUse{
				Data: s.Data, Bytes: int64(commitment.Blocks) * dataproof.BlockSize, EnrolledAt: instant(s.DataSinceMs), From: next.From, To: r.To,
			})
		}
	}
	return rows
}

func (r *row) use(next api.CommitmentUse) {
	if n := len(r.Commitments) - 1; n >= 0 && r.Commitments[n].Data == next.Data {
		r.Commitments[n].To = next.To
	} else {
		r.Commitments = append(r.Commitments, next)
	}
}
