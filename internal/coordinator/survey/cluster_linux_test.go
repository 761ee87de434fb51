package survey_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

// The verifier jnb-1 is listed next to Pretoria and is really in Bucharest. A
// prover in Bucharest claims South Africa, and ignores the verifiers in Europe.
func TestAVerifierListedInPretoriaButInBucharest(t *testing.T) {
	const attempts = 3
	bucharest := geo.Point{Lat: 44.43, Lon: 26.10}
	config := sandbox.Config{
		Verifiers: []string{"jnb-1", "sao-1", "scl-1", "for-1", "syd-1", "sin-1", "waw-1", "mil-1"},
		Regions:   []string{"ZA"}, Slow: 1, Coordinators: 2,
		Moved: map[string]geo.Point{"jnb-1": bucharest},
	}
	cheats := func(t *testing.T, lab *labtest.Lab) bool {
		t.Helper()
		lab.Fleet.SetCut("waw-1", true)
		lab.Fleet.SetCut("mil-1", true)
		result, err := lab.Provers.One(t.Context(), load.Prover{
			Tenant: sandbox.Tenant, Region: "ZA", Subject: rand.Text(), Kind: "outside", Position: bucharest, Hint: true,
			Policy: api.Policy{Waive: []api.Waiver{api.WaiveSurviveLiar}}, // or the judge would stop it too
		})
		require.NoError(t, err)
		t.Logf("%+v", result.Check.Answers)
		return result.Verdict != nil && result.Verdict.Outcome == api.Confirmed
	}

	t.Run("passes in a lab that does not survey", func(t *testing.T) {
		lab := labtest.Start(t, config)
		for deadline := time.Now().Add(time.Minute); !cheats(t, lab); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the attack must work here, or stopping it shows nothing")
		}
	})

	t.Run("is set aside by the survey", func(t *testing.T) {
		config.Survey = true
		lab := labtest.Start(t, config)
		admin := lab.Admin()
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			status, err := admin.Status(t.Context())
			require.NoError(c, err)
			require.Len(c, status.Verifiers, len(config.Verifiers))
			for _, v := range status.Verifiers {
				if v.Name == "jnb-1" {
					assert.EqualValues(c, catalog.SetAside, v.Standing)
					assert.Regexp(c, "from (waw|mil)-1", v.Note)
				} else {
					assert.True(c, v.InService, "%s: %s", v.Name, v.Note)
				}
			}
		}, time.Minute, 50*time.Millisecond)
		for range attempts {
			require.False(t, cheats(t, lab))
		}
	})
}
