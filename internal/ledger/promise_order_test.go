package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/pki/identity"
)

func TestAPromiseIsNotHiddenByALongerLogThatAProofGaveUp(t *testing.T) {
	t.Parallel()
	c, returned := &Client{id: new(identity.Identity)}, entry.Position{Term: 261, Index: 95}
	c.memory.note(entry.Mark{Position: returned}, nil)
	c.memory.require(entry.Mark{Position: entry.Position{Term: 5, Index: 100}})
	promise := c.promise(&barrier{passed: 1}, entry.Plea{Nonce: 1})
	require.Equal(t, returned, promise.Mark)
}
