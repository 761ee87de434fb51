package version

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// npm takes a version only from its own files.
func TestTheTypeScriptPackageHasTheSameVersion(t *testing.T) {
	manifest, err := os.ReadFile("../../../sdk/typescript/package.json")
	require.NoError(t, err)
	require.Contains(t, string(manifest), `"version": "`+Release+`"`)
}
