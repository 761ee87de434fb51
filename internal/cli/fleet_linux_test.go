package cli_test

import (
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/webhook"
	"regioncheck/internal/geo"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
)

func TestServersFromEnrolmentToReport(t *testing.T) {
	lab, dir := labtest.Start(t, sandbox.Config{}), t.TempDir()
	run := func(code int, args ...string) string {
		t.Helper()
		command := lab.Command(lab.Env(lab.APIKeys[sandbox.Tenant]), args...)
		var stderr strings.Builder
		command.Dir, command.Stderr = dir, &stderr
		out, _ := command.Output()
		require.Equal(t, code, command.ProcessState.ExitCode(), "%v\n%s%s", args, out, &stderr)
		return string(out)
	}
	startAgent := func(name string, at geo.Point) (stop func()) {
		command := lab.Command(append(lab.EnvAt(at), "REGIONCHECK_API_KEY="),
			"agent", "--tenant", sandbox.Tenant, "--name", name, "--key", name+".key", "--join-token-file", "token")
		command.Dir, command.Stderr = dir, t.Output()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		return func() {
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			assert.NoError(t, command.Wait())
		}
	}
	tenant := lab.As(lab.APIKeys[sandbox.Tenant])
	await := func(name string, holds func(api.ServerStatus) bool) {
		t.Helper()
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			status, err := tenant.FleetStatus(t.Context(), api.FleetQuery{})
			require.NoError(c, err)
			var last api.ServerStatus
			for _, s := range status.Servers {
				if s.Name == name {
					last = s
				}
			}
			require.True(c, holds(last), "%+v", last)
		}, time.Minute, 100*time.Millisecond)
	}

	today := time.Now().UTC().Format(time.DateOnly)
	sheet := fmt.Sprintf("name;country;site;lat;lon;interval;labels;key\r\nhonest;US-CO;=1+1;39,74;-104,99;5;acme;\r\nmoved;US-CO;Denver;39,74;-104,99;1h;\"acme;zenith\";%s",
		run(0, "keygen", "moved.key"))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "servers.csv"), []byte(sheet), 0o600))
	assert.Contains(t, run(0, "fleet", "enrol", "servers.csv"), "Added 2")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "token"), []byte(run(0, "fleet", "tokens", "create")), 0o600))

	var posted sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message webhook.Message
		assert.NoError(t, json.UnmarshalRead(r.Body, &message))
		for _, change := range message.Data.Changes {
			posted.Store(change.Server+" "+string(change.Cause), change.Flagged)
		}
	}))
	t.Cleanup(receiver.Close)
	notify := lab.Command(append(lab.Env(lab.APIKeys[sandbox.Tenant]), "REGIONCHECK_WEBHOOK_SECRET="+strings.Repeat("A", 32)),
		"fleet", "notify", receiver.URL, "--cursor", filepath.Join(dir, "cursor"))
	require.NoError(t, notify.Start())
	t.Cleanup(func() { _ = notify.Wait() })

	stop := startAgent("honest", labtest.Denver)
	startAgent("moved", geo.Point{Lat: 41.79, Lon: -107.24}) // Rawlins, which two verifiers can tell from Denver
	await("honest", func(s api.ServerStatus) bool { return s.State == api.StateConfirmed })
	await("moved", func(s api.ServerStatus) bool { return s.State == api.StateUnconfirmed })

	lab.Injure(scenario.Kill, "coordinator-1")
	restarted := time.Now()
	require.NoError(t, lab.Heal(scenario.Kill, "coordinator-1"))
	await("honest", func(s api.ServerStatus) bool { return s.ConfirmedAt.After(restarted) })
	assert.Regexp(t, `moved +US-CO +Denver +unconfirmed +not_at_site`, run(3, "fleet", "status"))

	stop()
	await("honest", func(s api.ServerStatus) bool { return s.Cause == api.CauseStopped })
	require.Eventually(t, func() bool {
		moved, _ := posted.Load("moved not_at_site")
		stopped, _ := posted.Load("honest stopped")
		return moved == true && stopped == true
	}, time.Minute, 100*time.Millisecond, "both flags reach the webhook")
	require.NoError(t, notify.Process.Signal(syscall.SIGTERM))
	require.NoError(t, notify.Wait())
	assert.FileExists(t, filepath.Join(dir, "cursor"))
	run(0, "fleet", "remove", "honest", "moved")
	run(0, "fleet", "status")

	statement := run(0, "fleet", "statement", "--from", today, "--label", "acme")
	assert.Regexp(t, `\nmoved +proven away from its stated site`, statement)
	verify := func(code int, text string, flags ...string) string {
		t.Helper()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "statement.txt"), []byte(text), 0o600))
		return run(code, append([]string{"verify", "statement.txt", "--key", lab.AuditKey, "--lab"}, flags...)...)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "kept.txt"), []byte(run(0, "fleet", "statement", "--from", today)), 0o600))
	assert.Contains(t, verify(0, statement, "--kept", "kept.txt"), "1 CONFIRMED")
	verify(0, statement, "--until", today)
	assert.Contains(t, verify(0, statement, "--border", "US-CO=shared"), "US-CO is the operator's, for all tenants, and lies within")
	assert.Contains(t, verify(3, statement, "--border", "US-CO="+strings.Repeat("0", 64)), "is not one of those given")
	verify(2, statement, "--border", "US-CO")
	assert.Contains(t, verify(3, statement, "--until", "2999-01-01"), "its period ends at")
	verify(0, "\uFEFF"+strings.ReplaceAll(statement, "\n", "\r\n"))
	assert.Contains(t, verify(3, strings.Replace(statement, "proven away from", "proven close to", 1)), "not the one that was signed")
	assert.Contains(t, verify(3, regexp.MustCompile(`\{"verdict".*\n`).ReplaceAllString(statement, "")), "it is not in the file")
	assert.Contains(t, verify(3, statement[:1000]), "cut short")

	rows, err := csv.NewReader(strings.NewReader(run(0, "fleet", "report", "--from", "2020-01-01"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 3)
	assert.Equal(t, []string{"honest", "US-CO", "'=1+1"}, rows[1][:3])
	assert.NotEqual(t, "0", rows[1][7])
	assert.Equal(t, []string{"confirmed", "0"}, []string{rows[0][7], rows[2][7]})
}

func TestAMovedServerIsRejectedByVerifiersThatItsCheckDidNotUse(t *testing.T) {
	lab, dir := labtest.Start(t, sandbox.Config{Verifiers: append([]string{"nyc-1", "nyc-2"}, sandbox.Colorado...)}), t.TempDir()
	tenant := lab.As(lab.APIKeys[sandbox.Tenant])
	newYork := lab.EnvAt(geo.Point{Lat: 40.71, Lon: -74.01})
	var before uint64
	var ended labtest.Ended
	lab.Unspoiled(func() {
		head, err := tenant.Head(t.Context())
		require.NoError(t, err)
		before = head.Seq
		token, err := tenant.CreateFleetToken(t.Context(), api.NewFleetToken{
			Placement: &api.Placement{Region: "US-CO", Site: "Denver", Position: api.Point(labtest.Denver)}, Uses: 1,
		})
		require.NoError(t, err)
		name := fmt.Sprint("moved-", before) // It must be found at a server's first check.
		ended = lab.Run(append(newYork, "REGIONCHECK_API_KEY=", "REGIONCHECK_JOIN_TOKEN="+token.Secret), dir,
			"agent", "--tenant", sandbox.Tenant, "--name", name, "--key", name+".key", "--once")
	})
	assert.Contains(t, ended.String(), "REJECTED")

	status, err := tenant.FleetStatus(t.Context(), api.FleetQuery{State: api.StateOutside})
	require.NoError(t, err)
	require.Len(t, status.Servers, 1)
	assert.Greater(t, status.Seq, before+1)
}
