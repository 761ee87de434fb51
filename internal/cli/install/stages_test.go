package install

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
)

func TestOnlySeveralReplicasAreProposedInTurn(t *testing.T) {
	l1, l2, v1 := api.NodeSpec{Name: "l1", Role: "ledger"}, api.NodeSpec{Name: "l2", Role: "ledger"}, api.NodeSpec{Name: "v1", Role: "verifier"}
	assert.False(t, (&Changes{Edit: []api.NodeSpec{v1}}).now().InTurn)
	assert.False(t, (&Changes{Remove: []api.NodeSpec{v1}, Later: []api.NodeSpec{l1}}).end().InTurn)
	assert.True(t, (&Changes{Remove: []api.NodeSpec{l1, l2}}).now().InTurn)
	assert.True(t, (&Changes{Remove: []api.NodeSpec{l1}, Later: []api.NodeSpec{l2}}).end().InTurn)
}
