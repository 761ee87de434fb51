package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACheckResumesOnlyFromItsOwnFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "progress")
	for _, want := range []map[string]bool{{}, {"a.pack": true}} {
		file, good, err := openCheckProgress(path, "part 1\n")
		require.NoError(t, err)
		require.Equal(t, want, good)
		_, err = file.WriteString("a.pack\n")
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	_, _, err := openCheckProgress(path, "part 2\n")
	require.ErrorContains(t, err, "name another file")
	for _, part := range []string{"0/2", "3/2", "1/0", "1", "1/2/3", "-1/2"} {
		_, err := checkBackup(nil, "", "", part, "")
		require.ErrorContains(t, err, "--part is K/N")
	}
}
