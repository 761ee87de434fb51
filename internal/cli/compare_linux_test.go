package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/trial"
	"regioncheck/internal/draw/drawtest"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

func TestATrialIsComparedAndShownInTheLog(t *testing.T) {
	a := auditor{labtest.Start(t, sandbox.Config{}), t, t.TempDir()}
	service, key := a.As(a.APIKeys[sandbox.Tenant]), recordtest.NewSigner(t).Public().String()
	device := &api.DevicePosition{Position: api.Point(labtest.Denver), AccuracyKm: 0.05}
	check := func(ask api.Ask) (*api.Verdict, error) {
		ask.Region, ask.SubjectKey = "US-CO", key
		issued, err := a.Challenge(service, ask)
		if err != nil {
			return nil, err
		}
		return service.Submit(t.Context(), api.Submission{Token: issued.Token})
	}
	for words, ask := range map[string]api.Ask{
		"device needs near_km":     {Device: device},
		"near_km must be from 0":   {NearKm: new(-1.0)},
		"device needs an accuracy": {NearKm: new(1.0), Device: &api.DevicePosition{}},
		"device needs a position":  {NearKm: new(1.0), Device: &api.DevicePosition{Position: api.Point{Lat: -105, Lon: 40}, AccuracyKm: 1}},
		"reference must be":        {Reference: "PASS"},
	} {
		ask.Subject = "mistaken"
		_, err := check(ask)
		require.ErrorContains(t, err, words)
	}
	var ids []string
	for i, ask := range []api.Ask{
		{Device: device, NearKm: new(2500.0), Reference: api.ReferencePass}, {Reference: api.ReferenceFail}, {},
	} {
		ask.Subject = fmt.Sprint("bettor-", i)
		verdict, err := check(ask)
		require.NoError(t, err)
		ids = append(ids, verdict.Challenge)
	}

	assert.Regexp(t, `too_few_verifiers +neither:unmeasured +`+ids[0], a.run(0, "audit"))
	assert.Regexp(t, `(?s)decision +neither, where near is within 2500 km.*device +within 0.05 km of 39.7392,-104.9903, which is 139.\d+ km inside.*tenant's word`,
		a.run(0, "audit show "+ids[0]))
	assert.Regexp(t, `(?s)read 3 verdicts.*1 are left out.*US-CO: 2 checks.*1 would have been refused.\s+`+ids[0],
		a.run(0, "audit compare --svg trial.svg --disagreements list.csv"))
	read := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(a.dir, name))
		require.NoError(t, err)
		return content
	}
	assert.Contains(t, drawtest.Read(t, read("trial.svg")).Words(), "passed 1 and failed 1")
	assert.Equal(t, "challenge,region,reference,decision,doubt\n"+ids[0]+",US-CO,pass,neither,unmeasured\n", string(read("list.csv")))

	var report trial.Report
	out, err := a.Command(a.Env(a.APIKeys[sandbox.Tenant]), "audit", "compare", "--json", "--near-km", "7").Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(out, &report))
	assert.Equal(t, trial.Limit{NearKm: 7, PassesRefused: 1, PassesRefusedShare: 1}, report.Regions[0].Limits[1])
	assert.Contains(t, a.run(0, "audit compare --to 2020-01-02"), "has 0 verdicts from 2020-01-01")
	assert.Contains(t, a.run(0, "audit compare --region US-UT"), "has 0 verdicts")
	assert.Contains(t, a.run(1, "audit compare --disagreements list.csv"), "needs a new file")
	assert.NotContains(t, a.run(1, "audit compare --svg missing/trial.svg"), "read 3 verdicts", "it fails before the reading")
	assert.NotContains(t, a.run(2, "audit compare --svg - --json"), "read 3 verdicts")
	assert.Contains(t, a.run(2, "audit compare --from 2999-01-01"), "must be before")
	assert.Contains(t, a.run(2, "audit compare --near-km NaN"), "must be from 0")

	require.Contains(t, a.run(0, "audit --json"), "39.7392")
	out, err = a.Command(a.Env(a.AdminKey), "audit", "erase", "--subject", "bettor-0", "--tenant", sandbox.Tenant, "--yes").CombinedOutput()
	require.NoError(t, err, "%s", out)
	assert.NotContains(t, a.run(0, "audit --json"), "39.7392")
	assert.Contains(t, a.run(0, "audit compare --region US-CO"), "2 are left out")
}
