package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
)

func TestANodesRemovalIsTakenFromTheArchive(t *testing.T) {
	removal := entry.Write{Key: "redo/node/1/a", Value: []byte("\x01" + `{"what":"removed the node c3","value":{"name":"c3"}}`)}
	require.True(t, OnlyRevokes(removal))
}
