package coordinator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

func TestARegionWithNoVerifierInsideIsServedOnlyWithAWaiver(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{Coordinators: 1})
	tenant := lab.As(lab.APIKeys[sandbox.Tenant])
	require.ErrorContains(t, lab.Drain(false, "den-1"), "US-CO would have no verifier inside")
	require.NoError(t, lab.Drain(true, "den-1"))
	assert.Equal(t, []string{"US-CO"}, lab.SettledStatus().Unanchored)

	ask := api.Ask{Region: "US-CO", Subject: "ann", SubjectKey: recordtest.NewSigner(t).Public().String()}
	_, err := lab.Challenge(tenant, ask)
	apitest.RequireProblem(t, err, api.CodeNoCoverage)

	ask.Policy.Waive, ask.FreshSeconds = []api.Waiver{api.WaiveAnchor}, new(7)
	issued, err := lab.Challenge(tenant, ask)
	require.NoError(t, err)
	verdict, err := tenant.Submit(t.Context(), api.Submission{Token: issued.Token})
	require.NoError(t, err)
	assert.Equal(t, ask.Policy.Waive, verdict.Waived)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		metrics, _ := lab.Ops(t.Context(), "coordinator-1", "/metrics")
		assert.Regexp(c, `regioncheck_verdicts_total{.*waived="anchor"} 1`, string(metrics))
	}, time.Minute, 50*time.Millisecond)

	want := evidence.Want{Tenant: sandbox.Tenant, Subject: "ann", Region: "US-CO", SubjectKey: &ask.SubjectKey, Policy: ask.Policy}
	_, err = (&evidence.Gate{Keys: tenant.Keys, Lab: true}).Pass(t.Context(), verdict.Token, want)
	var unconfirmed *evidence.NotConfirmedError
	require.ErrorAs(t, err, &unconfirmed)
	assert.EqualValues(t, 7, unconfirmed.Claims.Expires-unconfirmed.Claims.IssuedAt, "an ask can shorten its verdict's life")
}

func TestARegionWhereEveryProofRestsOnOneVerifierIsServedOnlyWithAWaiver(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{Coordinators: 1})
	admin := lab.Admin()
	tenant := lab.As(lab.APIKeys[sandbox.Tenant])
	status := lab.SettledStatus()
	at := status.Verifiers[slices.IndexFunc(status.Verifiers, func(v api.VerifierStatus) bool { return v.Name == "den-1" })].Position
	_, err := admin.PutRegion(t.Context(), "campus", fmt.Appendf(nil,
		`{"type":"Polygon","coordinates":[[[%[1]f,%[2]f],[%[3]f,%[2]f],[%[3]f,%[4]f],[%[1]f,%[4]f],[%[1]f,%[2]f]]]}`,
		at.Lon-0.03, at.Lat-0.03, at.Lon+0.03, at.Lat+0.03), api.RegionOptions{})
	require.NoError(t, err)

	ask := api.Ask{Region: "campus", Subject: "ann", SubjectKey: recordtest.NewSigner(t).Public().String()}
	_, err = lab.Challenge(tenant, ask)
	apitest.RequireProblem(t, err, api.CodeNoCoverage)
	require.ErrorContains(t, err, "would rest on one")
	assert.Equal(t, []string{"campus"}, lab.SettledStatus().RestingOnOne)

	ask.Policy.Waive = []api.Waiver{api.WaiveSurviveLiar}
	_, err = lab.Challenge(tenant, ask)
	require.NoError(t, err)
}
