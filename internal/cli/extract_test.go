package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnEmptySelectorIsRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "extract.jsonl")
	for _, flag := range []string{"--subject", "--region", "--context", "--challenge"} {
		var stderr strings.Builder
		assert.Equal(t, exitUsage, Run(t.Context(), []string{"audit", "export", file, flag, ""}, nil, io.Discard, &stderr))
		assert.Contains(t, stderr.String(), flag+" is empty")
	}
}
