package roll

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

func TestAnotherCoordinatorsAnswerIsNoRestart(t *testing.T) {
	up := func(run string) api.VerifierStatus { return api.VerifierStatus{Name: "v1", Up: true, Run: run} }
	unheard, byOldRelease := api.VerifierStatus{Name: "v1", Run: "0"}, up("")
	seen := runs{}
	assert.True(t, seen.isBack(byOldRelease), "a cell of 0.5.1 holds up no roll")
	for _, v := range []api.VerifierStatus{up("a1"), unheard, byOldRelease, up("a1")} {
		assert.False(t, len(seen) > 0 && seen.isBack(v), "%+v", v)
		seen.note(api.Status{Verifiers: []api.VerifierStatus{v}})
	}
	assert.Equal(t, runs{"v1": "a1"}, seen)
	assert.True(t, seen.isBack(up("b2")))
}

// The plan cannot see a tenant's own region.
func TestNoWaveLeavesARegionConfirmingNobody(t *testing.T) {
	dropTo := func(share float64) api.Impact {
		return api.Impact{Reasons: []string{"a drop"}, Drops: []api.Drop{{Before: 0.8, After: share}}}
	}
	alone := Wave{Verifiers: []string{"v1"}}
	assert.True(t, alone.accepts(dropTo(0.4)))
	assert.False(t, alone.accepts(dropTo(0)))
	assert.False(t, Wave{Verifiers: []string{"v1", "v2"}}.accepts(dropTo(0.4)))
}
