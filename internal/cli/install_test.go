package cli_test

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli"
)

func TestInitNeedsBothHalvesOfAPosition(t *testing.T) {
	for position, want := range map[string]string{
		`{"lat": 51.5, "lon": 0}`:    "",
		`{"lat": 39.7}`:              "nodes.2.position.lon is missing",
		`{"lon": -105}`:              "nodes.2.position.lat is missing",
		`{"lat": 39.7, "lon": null}`: "nodes.2.position.lon is null",
		`{"lat": 39.7, "lng": -105}`: "nodes.2.position.lng is not a known member",
	} {
		plan := `{"nodes": [{"name": "l1", "role": "ledger", "address": "127.0.0.1:7400"},
			{"name": "c1", "role": "coordinator", "address": "127.0.0.1:8443", "node_address": "127.0.0.1:7401"},
			{"name": "v1", "role": "verifier", "address": "127.0.0.1:7402", "metro": "A", "error_km": 1, "position": ` + position + `}]}`
		var out, errs bytes.Buffer
		dir := filepath.Join(t.TempDir(), "cluster")
		code := cli.Run(t.Context(), []string{"init", dir, "--plan", "-"}, strings.NewReader(plan), &out, &errs)
		require.Equal(t, want == "", code == 0, "%s: %s", position, &errs)
		require.Contains(t, errs.String(), want)
	}
}
