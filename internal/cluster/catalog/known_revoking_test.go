//go:build known

package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/entry"
)

func TestKnownANodesRemovalIsTakenFromTheArchive(t *testing.T) {
	removal := entry.Write{Key: "redo/node/1/a", Value: []byte("\x01" + `{"what":"removed the node c3","value":{"name":"c3"}}`)}
	knowntest.Fails(t, "removed-node-after-force", func(t require.TestingT) { require.True(t, OnlyRevokes(removal)) })
}
