//go:build known

package install_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// Helm is not at hand here, so this reads the template for any of the three ways to serve a low port.
func TestKnownTheChartCannotServePort443(t *testing.T) {
	template, err := os.ReadFile("../../../packaging/chart/templates/nodes.yaml")
	require.NoError(t, err)
	require.Contains(t, string(template), "runAsNonRoot: true")
	knowntest.Fails(t, "chart-port-443", func(t require.TestingT) {
		require.Regexp(t, "ip_unprivileged_port_start|NET_BIND_SERVICE|targetPort", string(template))
	})
}
