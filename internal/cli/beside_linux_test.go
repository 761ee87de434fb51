package cli_test

import (
	"os"
	"path/filepath"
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

func TestZonesRechecksAndTravelFromUploadToVerify(t *testing.T) {
	// At the usual slowing, Denver is confirmed only if a busy machine adds less than 10 ms to the round trip from Albuquerque.
	lab, dir := labtest.Start(t, sandbox.Config{Slow: 3 * labtest.Slow}), t.TempDir()
	denver := lab.EnvAt(labtest.Denver)
	run := func(code int, line string) string {
		t.Helper()
		command := lab.Command(denver, strings.Fields(line)...)
		var stderr strings.Builder
		command.Dir, command.Stderr = dir, &stderr
		out, _ := command.Output()
		require.Equal(t, code, command.ProcessState.ExitCode(), "%s\n%s%s", line, out, &stderr)
		if code == 1 {
			return stderr.String()
		}
		return string(out)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "zones.json"), []byte(recordtest.ZonesFile), 0o600))
	assert.Contains(t, run(1, "region zones upload US-CO zones.json --name-by title"), "--name-by")
	assert.Contains(t, run(1, "region zones upload US-ZZ zones.json"), "there is no region")
	assert.Regexp(t, `zones +2\n`, run(0, "region zones upload US-CO zones.json"))
	assert.Contains(t, run(0, "region recheck US-CO --speed-kmh 100 --max-seconds 200"), "at most 200 s")
	run(0, "region upload stadium zones.json --where name=Stadium")

	const check = "check stadium US-CO --near-km 2500 --accuracy-km 0.02 --device "
	var first api.Verdict
	require.NoError(t, json.Unmarshal([]byte(run(0, check+"39.74,-104.99 --zones-by-device --trigger sign_in --json")), &first))
	assert.Equal(t, []any{"US-CO", api.ZonesDeviceClear, api.TriggerSignIn, int64(82)}, []any{first.Region, first.Zones.Status, first.Trigger, *first.LifeSeconds})
	assert.Contains(t, run(3, check+"39.74,-104.99 --subject bob"), "zones_unproven")
	assert.Contains(t, run(3, check+"39.74,-104.99 --subject eve --zones-by-device --device-flag mocked"), "device_flagged")
	assert.Contains(t, run(3, check+"37.1,-108.5 --subject ute --zones-by-device"), `inside "Ute Mountain"`)
	assert.Contains(t, run(3, check+"37.27,-107.88 --zones-by-device --previous "+first.Token), "impossible_travel")

	run(0, "region zones remove US-CO")
	run(0, "region recheck US-CO --remove")
	run(1, "region zones show US-CO")
	assert.NotContains(t, run(0, check+"39.74,-104.99 --subject ann"), "zones")
	run(0, "audit export all.jsonl")
	assert.Contains(t, run(0, "verify all.jsonl --lab --key "+lab.AuditKey), "VERIFIED: verdicts 1 to 6")
	assert.Regexp(t, `(?s)zones.*recheck.*zones.*recheck`, run(0, "audit changes"))
}
