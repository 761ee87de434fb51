package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/record/recordtest"
)

// lose makes the first n verifiers fall silent at this coordinator.
func (r *rig) lose(n int) {
	for _, v := range r.colorado.Verifiers[:n] {
		r.roster.verifiers[v.Verifier].down = true
		r.roster.verifiers[v.Verifier].health = api.DiscardDown
	}
}

func TestAnAskGoesElsewhereOnlyIfAnotherCoordinatorCouldConfirmIt(t *testing.T) {
	for name, c := range map[string]struct {
		lostHere, lostThere int
		elsewhere, ready    bool
	}{
		"a few are lost here":        {2, 0, true, true},
		"most are lost here":         {4, 0, true, false},
		"all are lost here":          {5, 0, true, false},
		"they are lost at both":      {4, 4, false, true},
		"the other is little better": {3, 2, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.lose(c.lostThere)
			theirs := r.Sight(true)
			r.lose(c.lostHere)
			r.Reach.NoteSight("c2", theirs, r.Sight(true), time.Now())
			_, err := r.ask()
			assert.Equal(t, c.elsewhere, codeOf(err) == api.CodeUnavailable, "%s: %v", name, err)
			assert.Equal(t, c.elsewhere, r.Covers(t.Context(), northline, "US-CO", api.Point(recordtest.Denver)), name)
			assert.Equal(t, c.ready, r.Ready() == nil, name)

			time.Sleep(3 * time.Second)
			assert.Empty(t, r.Reach.Better(), "a coordinator that no longer answers is no better")
		})
	}
}

func TestAnAskIsNotSentToACoordinatorThatMayBeNoBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		whole := r.Sight(true)
		r.Reach.NoteSight("stale", reach.Sight{Ready: true, Usable: append([]string{"far"}, whole.Usable...)}, whole, time.Now())
		r.lose(2)
		r.Reach.NoteSight("unready", reach.Sight{Usable: whole.Usable}, r.Sight(true), time.Now())
		_, err := r.ask()
		assert.NoError(t, err)
	})
}

func TestReportsAreNotDiscardedByACoordinatorThatAloneMissesTheirVerifiers(t *testing.T) {
	for name, c := range map[string]struct {
		lostHere, lostThere, unreported int
		elsewhere                       bool
	}{
		"most are lost here":           {5, 0, 0, true},
		"one is lost here":             {1, 0, 0, true},
		"one of three is lost at both": {3, 1, 0, false},
		"that one has no report":       {3, 1, 1, true},
		"none of them has a report":    {3, 0, 3, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.measure()
			submission.Reports = submission.Reports[c.unreported:]
			r.lose(c.lostThere)
			theirs := r.Sight(true)
			r.lose(c.lostHere)
			r.Reach.NoteSight("c2", theirs, r.Sight(true), time.Now())
			_, err := r.Submit(t.Context(), submission)
			if c.elsewhere {
				assert.Equal(t, api.CodeUnavailable, codeOf(err), name)
			} else {
				assert.NoError(t, err, name)
			}
		})
	}
}

func TestASubmissionWaitsToLearnWhetherALossIsThisCoordinatorsOwn(t *testing.T) {
	for name, c := range map[string]struct{ inRollCall, lostThere, noAnswer bool }{
		"lost before the submission": {},
		"lost in the roll call":      {inRollCall: true},
		"lost at both":               {inRollCall: true, lostThere: true},
		"the other does not answer":  {noAnswer: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission, theirs := r.measure(), r.Sight(true)
			lose := func() {
				r.lose(2)
				own := r.Sight(true)
				if c.lostThere {
					theirs = own
				}
				if !c.noAnswer {
					time.AfterFunc(300*time.Millisecond, func() { r.Reach.NoteSight("c2", theirs, own, time.Now()) })
				}
			}
			if c.inRollCall {
				r.roster.onRollCall = func([]string) ([]string, error) {
					lose()
					return []string{r.colorado.Verifiers[0].Verifier, r.colorado.Verifiers[1].Verifier}, nil
				}
			} else {
				lose()
			}
			_, err := r.Submit(t.Context(), submission)
			if c.lostThere || c.noAnswer {
				assert.NoError(t, err, name)
			} else {
				assert.Equal(t, api.CodeUnavailable, codeOf(err), name)
				assert.Zero(t, r.ledger.proposals.Load(), name)
			}
		})
	}
}

func (r *rig) enrolCoordinators(names ...string) {
	r.change(func(tx *catalog.Tx) {
		for _, name := range names {
			enrol.Nodes.Put(tx, name, enrol.Node{Spec: api.NodeSpec{Name: name, Role: string(identity.Coordinator)}})
		}
	})
}

func TestACoordinatorThatLosesVerifiersAndEveryPeerSendsTheCallerOnFirst(t *testing.T) {
	for name, c := range map[string]struct {
		coordinators          []string
		age                   time.Duration
		lostThere, goesAround bool
	}{
		"the other is silent":          {coordinators: []string{"c1", "c2"}, goesAround: true},
		"there is no other":            {coordinators: []string{"c1"}},
		"the other has lost them too":  {coordinators: []string{"c1", "c2"}, lostThere: true},
		"the challenge would not last": {coordinators: []string{"c1", "c2"}, age: api.ChallengeLife - 3*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.enrolCoordinators(c.coordinators...)
			submission := r.measure()
			r.wait(c.age)
			r.lose(2)
			if c.lostThere {
				r.Reach.NoteSight("c2", r.Sight(true), r.Sight(true), time.Now())
			}
			if c.goesAround {
				r.requireUnavailable(submission)
				r.requireUnavailable(submission)
				assert.Zero(t, r.ledger.proposals.Load(), name)
				r.wait(detourTime)
			}
			assert.Equal(t, api.Inconclusive, r.submit(submission).Outcome, name)
		})
	}
}
