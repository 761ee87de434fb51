package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheGeneratedCodeIsCurrent(t *testing.T) {
	want, err := generate()
	require.NoError(t, err)
	have, err := os.ReadFile("../generated.go")
	require.NoError(t, err)
	require.Equal(t, string(want), string(have), "run: go generate ./internal/protocol/quickjson")
}
