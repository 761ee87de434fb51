package report

import (
	"cmp"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/lab/check/history"
)

// Group sums up some honest checks.
type Group struct {
	Tenant string `json:"tenant,omitzero"`
	Region string `json:"region,omitzero"`
	// Confirmed is out of all of them. Provable is what physics allows: how many the whole fleet could confirm.
	Confirmed Share `json:"confirmed"`
	Provable  Share `json:"provable"`
	// These three are the confirmed among the provable: of all, of those with a hint, and of those without.
	OfProvable Share `json:"confirmed_of_provable"`
	Hinted     Share `json:"confirmed_of_hinted_provable"`
	Unhinted   Share `json:"confirmed_of_unhinted_provable"`
	// OfWorking leaves out of OfProvable the checks that only a verifier which was down could prove.
	OfWorking Share `json:"confirmed_of_provable_by_working"`
	// OfJudged is the confirmed among the provable that got a verdict.
	OfJudged Share `json:"confirmed_of_judged_provable"`
	// Verdicts is out of all of them, and OfIssued out of those that got a challenge.
	Verdicts Share  `json:"verdicts"`
	OfIssued Share  `json:"verdicts_of_issued"`
	Wait     Spread `json:"wait"`
	// Missed is those with no verdict in time, out of all of them.
	Missed           Share `json:"missed"`
	MissedPerMillion int   `json:"missed_per_million"`

	waits times
}

func (g *Group) add(c *history.Check, verdict *history.Answer) {
	confirmed := isConfirmed(verdict)
	g.Confirmed.add(confirmed)
	g.Provable.add(c.Provable)
	g.Verdicts.add(verdict != nil)
	g.waits.add(wait(c, verdict))
	g.Missed.add(missed(c, verdict))
	if c.Challenge != "" {
		g.OfIssued.add(verdict != nil)
	}
	if !c.Provable {
		return
	}
	g.OfProvable.add(confirmed)
	if !c.NeedsFaulty {
		g.OfWorking.add(confirmed)
	}
	if c.Hint {
		g.Hinted.add(confirmed)
	} else {
		g.Unhinted.add(confirmed)
	}
	if verdict != nil {
		g.OfJudged.add(confirmed)
	}
}

func isConfirmed(verdict *history.Answer) bool {
	return verdict != nil && verdict.Outcome == history.Confirmed
}

// wait is from when the check was due until its verdict came, less any time that the prover held its reports.
func wait(c *history.Check, verdict *history.Answer) float64 {
	if verdict == nil {
		return endless
	}
	return verdict.GotMs - c.StartMs - c.HoldMs
}

// missed reports whether a check had no verdict within 1 s, or 2 s for a server, and any patience of its ask. A refusal is a miss.
func missed(c *history.Check, verdict *history.Answer) bool {
	const bettorMs, serverMs = 1000, 2000
	if c.Server {
		return wait(c, verdict) > serverMs
	}
	return wait(c, verdict) > bettorMs+float64(c.PatienceMs)
}

// ending names how a check ended: by its verdict, or else by its last answer.
func ending(c *history.Check, verdict *history.Answer) string {
	if len(c.Answers) == 0 {
		return history.Lost
	}
	last := cmp.Or(verdict, &c.Answers[len(c.Answers)-1])
	if last.Outcome == history.Lost {
		return history.Lost // Its reason is an error's text, of which there are too many to list.
	}
	return strings.TrimSpace(last.Outcome + " " + last.Reason)
}

// A groupKey leaves empty what its group does not depend on.
type groupKey struct{ tenant, region string }

func (t *Tally) countOutcomes(record *history.Record) {
	r, groups := t.report, t.groups
	for i := range record.Checks {
		c := &record.Checks[i]
		verdict := c.Verdict()
		if verdict != nil {
			r.Verdicts++
		}
		if r.Kinds[c.Kind] == nil {
			r.Kinds[c.Kind] = map[string]int{}
		}
		r.Kinds[c.Kind][ending(c, verdict)]++
		if c.Kind != history.Honest {
			continue
		}
		for _, k := range [...]groupKey{{}, {tenant: c.Tenant}, {c.Tenant, c.Region}} {
			if groups[k] == nil {
				groups[k] = &Group{Tenant: k.tenant, Region: k.region}
			}
			groups[k].add(c, verdict)
		}
	}
}

func (t *Tally) measureOutcomes() {
	r := t.report
	for _, g := range t.groups {
		g.Wait = g.waits.spread()
		g.MissedPerMillion = g.Missed.perMillion()
		switch {
		case g.Region != "":
			r.Regions = append(r.Regions, *g)
		case g.Tenant != "":
			r.Tenants = append(r.Tenants, *g)
		default:
			r.Honest = *g
		}
	}
	byName := func(a, b Group) int { return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Region, b.Region)) }
	slices.SortFunc(r.Tenants, byName)
	slices.SortFunc(r.Regions, byName)
}

// countPicks counts the saved verdicts that name each verifier, which tells the hosts that need more cores.
// So do those in which a verifier left its answers to the judge.
func (r *Report) countPicks(record *history.Record) {
	for i := range record.Audit {
		if r.Carried.Of++; record.Audit[i].Rule == api.CarriedRule {
			r.Carried.Count++
		}
		for _, m := range record.Audit[i].Evidence.Measurements {
			if m.Reason != string(api.DiscardNotCalled) {
				r.Picks[m.Verifier]++
			}
		}
	}
}
