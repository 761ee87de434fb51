package keyfile_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/keyfile"
)

func TestWhatRootPutsInAUsersFolderBecomesThatUsers(t *testing.T) {
	const user = 54321
	dir := t.TempDir()
	if os.Chown(dir, user, user) != nil {
		t.Skip("only root can give files away")
	}
	handOver, path := keyfile.KeepOwner(dir), filepath.Join(dir, "log", "segment")
	require.NoError(t, keyfile.Write(path, nil))
	require.NoError(t, handOver())
	var written syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &written))
	require.EqualValues(t, user, written.Uid)
}
