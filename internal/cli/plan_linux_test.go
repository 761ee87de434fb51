package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cli/plan"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/world"
)

func TestAnOperatorWeighsADrainAndPlansAnAddition(t *testing.T) {
	t.Parallel()
	lab, dir := labtest.Start(t, sandbox.Config{Verifiers: append([]string{"phx-1", "dfw-1", "msp-1"}, sandbox.Colorado...)}), t.TempDir()
	run := func(code int, args ...string) string {
		t.Helper()
		ended := lab.Run(lab.Env(lab.AdminKey), dir, args...)
		require.Equal(t, code, ended.Code, "%v\n%s", args, ended)
		return ended.String()
	}
	for name, content := range map[string]string{
		"hosting.csv": "town,lat,lon\nGrand Junction,39.0639,-108.5506\nMiami,25.77,-80.19\n",
		"towns.csv":   string(world.File("places.csv")),
		"denver.csv":  "lat,lon,people\n39.74,-104.99,700000\n",
		"paris.csv":   "lat,lon,people\n48.85,2.35,2000000\n",
		"north.csv":   "lat,lon,servers\n40.45,-105.0,10\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}

	assert.Regexp(t, `US-CO would go from \d+% to \d+% of its area confirmed`, run(3, "verifiers", "drain", "abq-1"))
	assert.ErrorContains(t, lab.Drain(false, "abq-1"), "of its area")
	run(0, "status", "msp-1")
	assert.Regexp(t, `^Not safe[^;]*of its people confirmed`, run(3, "status", "abq-1", "--people", "north.csv"))
	assert.Contains(t, run(1, "status", "abq-1", "--people", "paris.csv"), "nobody in paris.csv")
	assert.Contains(t, run(0, "coverage", "US-CO", "--people", "denver.csv"), "100% of the people in US-CO")

	var made plan.Plan
	notes, printed, _ := strings.Cut(run(0, "plan", "US-CO", "--people", "towns.csv", "--hosting", "hosting.csv", "--add", "1", "--rounds", "1", "--json"), "{")
	assert.Regexp(t, `^Ignored the columns \["town"\] of towns.csv.\nLeft out \d+ of \d+ rows`, notes)
	require.NoError(t, json.Unmarshal([]byte("{"+printed), &made))
	require.Len(t, made.Changes, 1)
	assert.Equal(t, "grand-junction-1", made.Changes[0].To.Name)
	assert.Greater(t, made.Expected.After, made.Expected.Before)
	add := func(code int, name string, more ...string) string {
		return run(code, append([]string{"verifiers", "add", name, "--plan", "plan.csv", "--address", "127.0.0.1:9", "--json"}, more...)...)
	}
	for _, part := range [][]string{nil, {"--position", "39.09,-108.55"}, {"--error-km", "0.3"}} {
		assert.Contains(t, add(2, "grand-junction-1", part...), "the machine's real --position")
	}
	added := add(0, "grand-junction-1", "--position", "39.09,-108.55", "--error-km", "0.3")
	for _, want := range []string{"2.9 km from the planned point", `"lat": 39.09`, `"error_km": 0.3`, `"metro": "Grand Junction"`} {
		assert.Contains(t, added, want)
	}
	assert.Contains(t, add(1, "other", "--position", "39.09,-108.55", "--error-km", "0.3"), "has no verifier")

	run(0, "verifiers", "drain", "abq-1", "--people", "denver.csv")
}
