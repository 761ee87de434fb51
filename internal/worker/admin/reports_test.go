package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/enrol"
)

func TestNodesThatAreSilentFailingOrAboutToBeStrandedAreNamed(t *testing.T) {
	both := []string{"old:1", "new:1"}
	v := &view{Status: api.Status{
		Replicas:     []api.ReplicaStatus{{Name: "well", Up: true}, {Name: "silent", Up: true}, {Name: "off"}},
		Coordinators: []api.CoordinatorStatus{{Name: "old", Address: both[0], Ready: true}, {Name: "new", Address: both[1], Ready: true}},
		Verifiers:    []api.VerifierStatus{{Name: "failing", Up: true}, {Name: "cut off"}},
	}, heard: []enrol.Heard{
		{ForMs: 1e6, Reports: map[string]enrol.Report{
			"old": {}, "well": {AgeMs: 1e5}, "cut off": {AgeMs: 1e5},
			"failing": {Failing: "the disk is full"},
		}},
		{ForMs: 1e6, Reports: map[string]enrol.Report{"new": {}, "well": {}}},
	}, snapshot: catalog.New(catalogtest.New()).Snapshot()}
	troubled := func() (names []string) {
		for _, trouble := range v.troubles() {
			names = append(names, trouble.Node)
		}
		return names
	}
	assert.Equal(t, []string{"silent", "failing"}, troubled())
	learning, off := v.strandedWithout([]string{"old"}, func(name string) []string {
		return map[string][]string{"well": both, "cut off": both[:1], "failing": both[:1], "off": both[:1]}[name]
	})
	assert.Equal(t, []string{"silent", "failing"}, learning)
	assert.Equal(t, []string{"off", "cut off"}, off)
	v.heard[1].ForMs = 0
	assert.Equal(t, []string{"failing"}, troubled(), "it may have reported to a coordinator that has just restarted")
}

func TestTheLeaderIsNotSafeToStopWhileItsFollowersAreApart(t *testing.T) {
	v := &view{Status: api.Status{Replicas: []api.ReplicaStatus{{Name: "l1"}, {Name: "l2", Unheard: []string{"l3"}}, {Name: "l3"}}}}
	assert.Contains(t, v.ledgerHarm([]string{"l1"}), "hear each other")
	assert.Empty(t, v.ledgerHarm([]string{"l2"}))
	assert.Empty(t, v.ledgerHarm([]string{"l3"}))
}

func TestReplicasThatAreRemovedInTurnAreWeighedInTurn(t *testing.T) {
	v := &view{Status: api.Status{Replicas: []api.ReplicaStatus{{Name: "l1"}, {Name: "l2"}, {Name: "l3"}, {Name: "l4"}, {Name: "l5"}, {Name: "l6"}}}}
	old := []string{"l1", "l2", "l3"}
	assert.Empty(t, v.ledgerHarmOf(api.Proposal{Stop: old, InTurn: true}))
	assert.Contains(t, v.ledgerHarmOf(api.Proposal{Stop: old}), "3 of 6")
	v.Replicas[4].Problem, v.Replicas[5].Problem = "does not answer", "does not answer"
	assert.NotEmpty(t, v.ledgerHarmOf(api.Proposal{Stop: old, InTurn: true}))
}
