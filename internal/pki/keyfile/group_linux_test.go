package keyfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/keyfile"
)

func TestInAPodTheProcesssOwnGroupMayUseASecret(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "set")
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, keyfile.Write(path, []byte("secret")))
	for mode, allowed := range map[os.FileMode]bool{0o440: true, 0o660: true, 0o644: false} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := keyfile.Read(path)
		require.Equal(t, allowed, err == nil, mode)
	}
	require.NoError(t, os.Chmod(path, 0o640))
	if os.Chown(path, -1, 4242) == nil { // It takes root.
		_, err := keyfile.Read(path)
		require.ErrorContains(t, err, "open to other users")
	}
}
