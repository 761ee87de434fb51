package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATableHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table.csv")
	require.NoError(t, intoNewFile(path, func(file io.Writer) error {
		_, err := io.WriteString(file, "seq\n1\n")
		require.NoFileExists(t, path, "a run that is killed now would leave what looks like a whole table")
		return err
	}))
	names, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{path}, names)
}
