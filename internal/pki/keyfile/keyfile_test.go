package keyfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/keyfile"
)

func TestWriteIsPrivateAndLeavesNothingBehind(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	path := filepath.Join(dir, "key")
	for _, content := range []string{"a longer first secret", "second"} {
		require.NoError(t, keyfile.Write(path, []byte(content)))
		got, err := keyfile.Read(path)
		require.NoError(t, err)
		require.Equal(t, content, string(got))
	}
	for name, want := range map[string]os.FileMode{dir: 0o700, path: 0o600} {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.Equal(t, want, info.Mode().Perm(), name)
	}
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestReadRefusesAFileThatOthersCanUse(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "")
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, keyfile.Write(path, []byte("secret")))
	for _, mode := range []os.FileMode{0o640, 0o604, 0o620} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := keyfile.Read(path)
		require.ErrorContains(t, err, "chmod 600")
	}
}
