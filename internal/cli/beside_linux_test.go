package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

// stalledVerifier matches a report that a stall has voided, in a verdict's table or its JSON.
var stalledVerifier = regexp.MustCompile(`(?m)(^[a-z]{3}-1 .*|"reason": ")(paused|down)\b`)

func TestZonesRechecksAndTravelFromUploadToVerify(t *testing.T) {
	// At the usual slowing, Denver is confirmed only if a busy machine adds less than 10 ms to the round trip from Albuquerque.
	lab, dir := labtest.Start(t, sandbox.Config{Slow: 3 * labtest.Slow}), t.TempDir()
	denver := lab.EnvAt(labtest.Denver)
	try := func(line string) (int, string, string) {
		ended := lab.Run(denver, dir, strings.Fields(line)...)
		return ended.Code, ended.Stdout, ended.Stderr
	}
	run := func(want int, line string) string {
		t.Helper()
		code, out, stderr := try(line)
		require.Equal(t, want, code, "%s\n%s%s", line, out, stderr)
		if code == 1 {
			return stderr
		}
		return out
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "zones.json"), []byte(recordtest.ZonesFile), 0o600))
	assert.Contains(t, run(1, "region zones upload US-CO zones.json --name-by title"), "--name-by")
	assert.Contains(t, run(1, "region zones upload US-ZZ zones.json"), "there is no region")
	assert.Regexp(t, `zones +2\n`, run(0, "region zones upload US-CO zones.json"))
	assert.Contains(t, run(0, "region recheck US-CO --speed-kmh 100 --max-seconds 200"), "at most 200 s")
	run(0, "region upload stadium zones.json --where name=Stadium")

	// Denver needs all five reports. A check in which a busy machine has stalled a verifier is made again. A stall excuses no pass.
	saved := 0
	check := func(want int, rest string) string {
		t.Helper()
		for {
			var code int
			var out, stderr string
			saved += 1 + lab.Unspoiled(func() {
				code, out, stderr = try("check stadium US-CO --near-km 2500 --accuracy-km 0.02 --device " + rest)
				require.Contains(t, []int{want, 3}, code, "%s\n%s%s", rest, out, stderr)
			})
			if !stalledVerifier.MatchString(out) {
				require.Equal(t, want, code, "%s\n%s%s", rest, out, stderr)
				return out
			}
			t.Logf("a verifier stalled in check %d", saved)
			require.Less(t, saved, 30, "too many checks were spoiled\n%s", out)
		}
	}
	var first api.Verdict
	require.NoError(t, json.Unmarshal([]byte(check(0, "39.74,-104.99 --zones-by-device --trigger sign_in --json")), &first))
	assert.Equal(t, []any{"US-CO", api.ZonesDeviceClear, api.TriggerSignIn, int64(82)}, []any{first.Region, first.Zones.Status, first.Trigger, *first.LifeSeconds})
	assert.Contains(t, check(3, "39.74,-104.99 --subject bob"), "zones_unproven")
	assert.Contains(t, check(3, "39.74,-104.99 --subject eve --zones-by-device --device-flag mocked"), "device_flagged")
	assert.Contains(t, check(3, "37.1,-108.5 --subject ute --zones-by-device"), `inside "Ute Mountain"`)
	assert.Contains(t, check(3, "37.27,-107.88 --zones-by-device --previous "+first.Token), "impossible_travel")

	run(0, "region zones remove US-CO")
	run(0, "region recheck US-CO --remove")
	run(1, "region zones show US-CO")
	assert.NotContains(t, check(0, "39.74,-104.99 --subject ann"), "zones")
	assert.Contains(t, check(3, "39.74,-104.99 --subject rack --device-flag remote_control"), "device_flagged")
	run(0, "audit export all.jsonl")
	assert.Regexp(t, fmt.Sprintf(`VERIFIED: verdicts 1 to %d\b`, saved), run(0, "verify all.jsonl --lab --key "+lab.AuditKey))
	assert.Regexp(t, `(?s)zones.*recheck.*zones.*recheck`, run(0, "audit changes"))
}
