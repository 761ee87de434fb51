package coordinator

import (
	"slices"

	"regioncheck/api"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
)

// A roll is the result of a roll call.
type roll struct {
	silent []string
	err    error
}

func mayCount(w *record.Measurement) bool { return w.Report != nil && w.Health == "" }

func reportedButDown(w record.Measurement) bool {
	return w.Report != nil && w.Health == api.DiscardDown
}

// callRoll asks each verifier whose report may count for a sign of life from after the submission. If one is down, it also
// waits to learn whether the other coordinators hear it. then must not block.
func (c *Coordinator) callRoll(p *pending, then func()) {
	names := make([]string, 0, len(p.Record.Measurements))
	for i, pick := range p.Record.Challenge.Picks {
		if mayCount(&p.Record.Measurements[i]) {
			names = append(names, pick.Verifier)
		}
	}
	c.Roster.RollCall(names, func(silent []string, err error) {
		if p.roll = (roll{silent, err}); err != nil || len(silent) == 0 && !slices.ContainsFunc(p.Record.Measurements, reportedButDown) {
			then()
			return
		}
		go func() {
			c.awaitComparison(p.Record)
			then()
		}()
	})
}

// endRoll voids the reports that the roll call has shown anything against. It reports whether p can be judged, and otherwise ends it.
func (c *Coordinator) endRoll(p *pending) bool {
	var err error
	if bug := web.Contain(func() { err = c.applyRoll(p.Record, p.roll) }); bug != nil {
		err = bug
	}
	if err != nil {
		c.submitted.end(p, ledger.Result{Err: err})
	}
	return err == nil
}

func (c *Coordinator) applyRoll(rec *record.Record, result roll) error {
	if result.err != nil {
		return web.Unavailable(result.err.Error())
	}
	wasReady, unheard := c.Roster.Ready(), slices.ContainsFunc(rec.Measurements, reportedButDown)
	for i, pick := range rec.Challenge.Picks {
		w := &rec.Measurements[i]
		if !mayCount(w) {
			continue
		}
		if w.Health = c.Roster.Verifier(pick.Verifier).Fault(pick.Run, pick.Clock); w.Health == "" && slices.Contains(result.silent, pick.Verifier) {
			w.Health = api.DiscardDown
		}
		unheard = unheard || w.Health == api.DiscardDown
	}
	if unheard {
		return c.mayBlame(rec, wasReady)
	}
	return nil
}
