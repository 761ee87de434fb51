package cli

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestAPlanNamesWhatItLeavesOutOfItsFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, content := range map[string]string{
		"CO.geojson":  `{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}`,
		"hosting.csv": "town,lat,lon\nVail,39.64,-106.37\n",
		"towns.csv":   "lat,lon,people,region\n39,-105,10,co\n38,-104,90,Colorado\n",
		"fleet.csv":   "id,metro,lat,lon,Accuracy\na,Denver,39,-105,25\nb,DENVER,39,-104,25\n",
	} {
		require.NoError(t, os.WriteFile(name, []byte(content), 0o600))
	}
	var said strings.Builder
	var q plan.Question
	cmd := &cobra.Command{}
	cmd.SetErr(&said)
	require.NoError(t, new(app).readQuestion(cmd, []string{"CO.geojson"}, &planFlags{hosting: "hosting.csv", people: []string{"towns.csv"}, verifiers: "fleet.csv"}, &q))
	assert.Equal(t, `Left out 1 of 2 rows, with 90 of 100 provers, which are in none of the regions.
Some lie in CO but name another region, such as "Colorado" at 38,-104.
Ignored the columns ["Accuracy"] of fleet.csv.
`, said.String())
	assert.Equal(t, "Denver", q.Existing[1].Metro)
}
