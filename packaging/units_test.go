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

// A verifier would get no clean note from a watcher of 0.7.0 that had run on through the upgrade.
func TestTheHostsWatcherRestartsWithTheVerifier(t *testing.T) {
	unit, err := os.ReadFile("systemd/regioncheck-inspect-host.service")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^PartOf=regioncheck-verifier.service$`, string(unit))
}
