package survey_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// BenchmarkStartAThousand starts 1,000 real verifiers at once, and times until all are in service. The difference
// between its two runs is the cost of surveying the whole fleet.
func BenchmarkStartAThousand(b *testing.B) {
	planned, err := world.Fleet("planned")
	require.NoError(b, err)
	table := []byte("id,metro,lat,lon\n")
	for i := range 1000 {
		v, copies := planned[i%len(planned)], i/len(planned)
		table = fmt.Appendf(table, "%s-%d,%q,%f,%f\n", v.ID, copies, v.Metro, v.Position.Lat+0.01*float64(copies), v.Position.Lon)
	}
	fleet := filepath.Join(b.TempDir(), "fleet.csv")
	require.NoError(b, os.WriteFile(fleet, table, 0o600))
	labtest.Program(b, "regioncheck")

	for _, survey := range []bool{false, true} {
		b.Run(fmt.Sprint("survey=", survey), func(b *testing.B) {
			began := time.Now()
			lab := labtest.Start(b, sandbox.Config{Fleet: fleet, Verifiers: []string{"*"}, Coordinators: 6, Replicas: 5, Slow: 1, Survey: survey})
			require.Eventually(b, func() bool {
				status, err := lab.Admin().Status(b.Context())
				return err == nil && !slices.ContainsFunc(status.Verifiers, func(v api.VerifierStatus) bool { return !v.InService })
			}, 10*time.Minute, 500*time.Millisecond)
			b.ReportMetric(time.Since(began).Seconds(), "s-to-serve")
			used := func(role scenario.Role) (seconds float64) {
				for _, name := range lab.Nodes().Of(role).Names() {
					seconds += lab.Usage(name).CPU.Seconds()
				}
				return seconds / float64(len(lab.Nodes().Of(role)))
			}
			roles, before := []scenario.Role{scenario.Coordinator, scenario.Verifier}, map[scenario.Role]float64{}
			for _, role := range roles {
				before[role] = used(role)
				b.ReportMetric(before[role], "cpu-s/"+string(role))
			}
			const idle = 5 * time.Second
			time.Sleep(idle)
			for _, role := range roles {
				b.ReportMetric((used(role)-before[role])/idle.Seconds(), "idle-cores/"+string(role))
			}
		})
	}
}
