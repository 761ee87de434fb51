package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnEmptySelectorIsRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "extract.jsonl")
	for _, flag := range []string{"--subject", "--region", "--context", "--challenge"} {
		for _, value := range []string{"", " "} {
			var stderr strings.Builder
			assert.Equal(t, exitUsage, Run(t.Context(), []string{"audit", "export", file, flag, value}, nil, io.Discard, &stderr))
			assert.Contains(t, stderr.String(), flag+" is empty")
		}
	}
}

func TestAnUnsetVariableDropsNoPartOfACheckOrAnEdit(t *testing.T) {
	for command, flags := range map[string]string{
		"check US":                    "--commitment --context --expect-address --key --subject",
		"fleet change db":             "--country --site --key --data",
		"fleet status":                "--site --state",
		"region upload US us.geojson": "--tenant --layer --where --api-key --ca --url",
		"api-keys create":             "--tenant --scope",
	} {
		for flag := range strings.FieldsSeq(flags) {
			var stderr strings.Builder
			assert.Equal(t, exitUsage, Run(t.Context(), append(strings.Fields(command), flag, ""), nil, io.Discard, &stderr))
			assert.Contains(t, stderr.String(), flag+" is empty")
		}
	}
}

func TestAnExtractReplacesNoFileThatWasMadeMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.ErrorContains(t, intoNewFile(path, func(io.Writer) error { return os.WriteFile(path, []byte("another run's"), 0o600) }), "exists")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "another run's", string(content))
	names, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{path}, names)
}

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
