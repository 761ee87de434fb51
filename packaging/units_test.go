package packaging_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// An EnvironmentFile replaces a variable whole, so a default that was kept in OPTIONS would go with the first flag.
func TestAUnitServesMetricsWhateverOptionsHas(t *testing.T) {
	unit, err := os.ReadFile("systemd/regioncheck.service.in")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^ExecStart=.* --listen-ops=\S+ \$OPTIONS$`, string(unit))
}
