package chain_test

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/chain"
)

// The expected hash was computed apart from this package, from the layout in docs/auditor.md.
func TestNextMatchesTheDocumentedLayout(t *testing.T) {
	next := chain.Next(sha256.Sum256([]byte("before")), 2, 1_800_000_000_000, sha256.Sum256([]byte("body")))
	require.Equal(t, "872036269cdc3ecfa9cfdb2a75a1619ba2dd843cbcda124f18a9a1ca9e0c2b10", hex.EncodeToString(next[:]))
}
