package cli

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli/plan"
	"regioncheck/internal/geo/judge"
)

func TestAPlanForAStoredRegionHasTheClustersSpeed(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"speed":300}`)) }))
	defer server.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	a, cmd := &app{url: server.URL, ca: ca, apiKey: "key"}, &cobra.Command{}
	cmd.SetContext(t.Context())
	for region, want := range map[string]float64{"US-CO": 300, "co.geojson": judge.DefaultSpeed} {
		var q plan.Question
		require.NoError(t, a.readExisting(cmd, "none", []string{region}, &q))
		assert.InDelta(t, want, q.Speed, 0, region)
	}
}
