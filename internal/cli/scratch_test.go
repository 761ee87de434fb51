package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheNextCommandDeletesTheCopyThatAKilledOneLeft(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	left := filepath.Join(os.TempDir(), scratchPrefix+"1")
	require.NoError(t, inScratch(t.Context(), func(_ context.Context, dir string) error {
		require.NoError(t, os.CopyFS(left, os.DirFS(dir)))
		deleteOldScratch()
		require.DirExists(t, dir, "it is in use")
		return nil
	}))
	require.NoDirExists(t, left)
}
