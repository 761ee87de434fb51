package coordinator

// This file sends callers to another coordinator when verifiers are missing only here.

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/record"
)

// Sight returns the verifiers that this coordinator can use, for comparison with the others.
func (c *Coordinator) Sight(ready bool) reach.Sight {
	f, err := c.currentFleet()
	if err != nil {
		return reach.Sight{}
	}
	slowDisk, _ := c.Ledger.MarksDisk() // One that fails is not ready.
	sight := reach.Sight{Ready: ready, SlowDisk: slowDisk, Listed: len(f.candidates), Usable: make([]string, 0, len(f.candidates))}
	for i, v := range f.candidates {
		if _, usable := f.load(i); usable {
			sight.Usable = append(sight.Usable, v.Listing.Verifier)
			if v.reach.AnswersOverUDP() {
				sight.OverUDP = append(sight.OverUDP, v.Listing.Verifier)
			}
			if v.reach.AnswersOverWebSocket() {
				sight.OverWebSocket = append(sight.OverWebSocket, v.Listing.Verifier)
			}
		}
	}
	return sight
}

// elsewhere is for an ask that this coordinator's verifiers cannot confirm. If another's can, it returns a problem that
// clients take to another coordinator.
func (c *Coordinator) elsewhere(plan *plan, ask *api.Ask) error {
	lacks := func(i int) bool {
		_, usable := plan.load(i)
		return !usable
	}
	for _, peer := range c.Reach.Better() {
		picked, err := plan.picker.Pick((*geo.Point)(ask.Hint), ask.Policy, func(i int) (float64, bool) {
			return 0, peer.CanUse(plan.candidates[i].Listing.Verifier, !lacks(i))
		})
		if err == nil && slices.ContainsFunc(picked, lacks) {
			return web.Unavailable(fmt.Sprintf("this coordinator cannot use verifiers that the region needs, but %s can", peer.Name))
		}
	}
	return nil
}

// comparePoll is how often a submission looks for the end of a comparison.
const comparePoll = 20 * time.Millisecond

// awaitComparison returns once countedElsewhere can speak for each verifier that reported and is down here.
func (c *Coordinator) awaitComparison(rec *record.Record) {
	until := time.Now().Add(reach.CompareLimit)
	for i, pick := range rec.Challenge.Picks {
		for rec.Measurements[i].Report != nil && time.Now().Before(until) {
			if _, up := c.Roster.Verifier(pick.Verifier).Status(); up || c.Reach.Compared(pick.Verifier) {
				break
			}
			time.Sleep(comparePoll)
		}
	}
}

// countedElsewhere is for a submission that names a verifier which is down here. It returns a problem if another coordinator
// can use every verifier that reported, and this one cannot. Two coordinators can never say that of each other.
func (c *Coordinator) countedElsewhere(rec *record.Record) error {
	for _, peer := range c.Reach.Better() {
		lostHere, lostThere := false, false
		for i, w := range rec.Measurements {
			if heard := w.Health != api.DiscardDown; w.Report != nil {
				lostHere, lostThere = lostHere || !heard, lostThere || !peer.CanUse(rec.Challenge.Picks[i].Verifier, heard)
			}
		}
		if lostHere && !lostThere {
			return web.Unavailable(fmt.Sprintf("this coordinator does not hear some verifiers that reported, but %s does", peer.Name))
		}
	}
	return nil
}

const (
	// detourTime lets a caller try the other coordinators, even if one of them is frozen.
	detourTime = 2 * time.Second
	// detourBytes remembers over 50,000 challenges.
	detourBytes = 16 << 20
)

// detour is for a judged submission. If it may be INCONCLUSIVE only for want of verifiers that are down here, and no other
// coordinator answers, then either they have all died or this one is cut off. The caller can find out which, so it gets
// retry-later. One that still comes back after detourTime has found nobody better, and gets its verdict.
//
// A watched server's check makes no detour. Its verdict counts against nobody, and a missed slot could.
func (c *Coordinator) detour(rec *record.Record) error {
	terms := &rec.Challenge
	if rec.Judgement.Outcome != api.Inconclusive || !slices.ContainsFunc(rec.Measurements, reportedButDown) || isServer(terms.Context) {
		return nil
	}
	if c.Reach.Answered() || len(enrol.WithRole(c.Catalog.Snapshot(), identity.Coordinator)) < 2 {
		return nil
	}
	began, found := c.detours.Get(terms.ID)
	if !found {
		began = time.Now()
		c.detours.Put(terms.ID, began, 0)
	}
	if time.Since(began) >= detourTime || terms.ExpiresMs()-c.Ledger.Now().Ms < detourTime.Milliseconds() {
		return nil
	}
	return web.Unavailable("this coordinator hears neither some verifiers that reported nor any other coordinator: try another")
}
