package coordinator

// This file sends callers to another coordinator when verifiers are missing only here.

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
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
