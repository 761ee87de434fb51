package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestAPromiseIsNotHiddenByALongerLogThatAProofGaveUp(t *testing.T) {
	t.Parallel()
	c, returned := new(Client), entry.Position{Term: 261, Index: 95}
	c.memory.note(entry.Mark{Position: returned}, nil)
	c.memory.require(entry.Mark{Position: entry.Position{Term: 5, Index: 100}})
	promise, err := c.promise(&barrier{passed: 1}, entry.Plea{Nonce: 1})
	require.NoError(t, err)
	require.Equal(t, returned, promise.Mark)
}
