package coordload

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/study/rig"
	"regioncheck/lab/world"
)

func TestARealCoordinatorConfirmsTheStandInsReports(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("the driver needs a core too")
	}
	var out bytes.Buffer
	cmd := Command()
	cmd.SetOut(&out)
	cmd.SetArgs([]string{
		"--program", labtest.Program(t, "regioncheck"), "--data", t.TempDir(), "--cores", "1", "--verifiers", strings.Join(sandbox.Colorado, ","), "--regions", "US-CO",
		"--cluster-rate", "1000", "--in-flight", "8", "--warm", "100", "--rates", "200,full", "--span", "1s",
	})
	require.NoError(t, cmd.ExecuteContext(t.Context()), &out)
	assert.Len(t, rig.Numbers(out.String()), 2, &out)
	assert.Contains(t, out.String(), "verify offline: map[CONFIRMED:")
}

func TestWrongVerdictsAreFound(t *testing.T) {
	reporters := []*standIn{{Verifier: world.Verifier{ID: "den-1"}}}
	for _, c := range []struct {
		outside, forged bool
		verdict, want   string
	}{
		{false, false, `{"challenge":"b","outcome":"CONFIRMED"}`, "another challenge"},
		{true, false, `{"challenge":"a","outcome":"CONFIRMED"}`, "outside was confirmed"},
		{false, false, `{"challenge":"a","outcome":"REJECTED"}`, "inside was rejected"},
		{false, true, `{"challenge":"a","evidence":{"measurements":[{"verifier":"den-1","counted":true}]}}`, "forged report"},
		{false, true, `{"challenge":"a","evidence":{"measurements":[]},"token":"x.y.z"}`, "token"},
	} {
		k := &look{check: &check{outside: c.outside}, forged: c.forged, id: []byte("a"), reporters: reporters}
		assert.ErrorContains(t, new(load).examine(k, []byte(c.verdict)), c.want)
	}
}
