//go:build unix

package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatRootRestoresBelongsToTheFoldersOwner(t *testing.T) {
	const service = 54321
	dir := t.TempDir()
	if os.Chown(dir, service, service) != nil {
		t.Skip("it needs root")
	}
	require.NoError(t, os.MkdirAll(filepath.Join(dir, "log", "inner"), 0o700))
	require.NoError(t, giveToOwner(dir))
	var stat syscall.Stat_t
	require.NoError(t, syscall.Stat(filepath.Join(dir, "log", "inner"), &stat))
	require.EqualValues(t, service, stat.Uid)
}
