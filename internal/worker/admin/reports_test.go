package admin

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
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
			"old": {}, "well": {Coordinators: both[:1], AgeMs: 1e5}, "cut off": {Coordinators: both[:1], AgeMs: 1e5},
			"failing": {Coordinators: both[:1], Failing: "the disk is full"},
		}},
		{ForMs: 1e6, Reports: map[string]enrol.Report{"new": {}, "well": {Coordinators: both}}},
	}}
	troubled := func() (names []string) {
		for _, trouble := range v.troubles() {
			names = append(names, trouble.Node)
		}
		return names
	}
	assert.Equal(t, []string{"silent", "failing"}, troubled())
	assert.Equal(t, []string{"silent", "failing", "cut off"}, v.strandedWithout("old"))
	v.heard[1].ForMs = 0
	assert.Equal(t, []string{"failing"}, troubled(), "it may have reported to a coordinator that has just restarted")
}

func TestTheLeaderIsNotSafeToStopWhileItsFollowersAreApart(t *testing.T) {
	v := &view{Status: api.Status{Replicas: []api.ReplicaStatus{{Name: "l1"}, {Name: "l2", Unheard: []string{"l3"}}, {Name: "l3"}}}}
	assert.Contains(t, v.ledgerHarm([]string{"l1"}), "hear each other")
	assert.Empty(t, v.ledgerHarm([]string{"l2"}))
	assert.Empty(t, v.ledgerHarm([]string{"l3"}))
}
