package cli_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

// others matches the names of what the customer acme must never see.
const others = "rival|theirs|Secret"

func TestACustomerChecksItsOwnServersAndSeesNoOthers(t *testing.T) {
	lab, dir := labtest.Start(t, sandbox.Config{}), t.TempDir()
	hostKey := lab.APIKeys[sandbox.Tenant]
	run := func(key string, code int, args ...string) string {
		t.Helper()
		command := lab.Command(lab.Env(key), args...)
		var stderr strings.Builder
		command.Dir, command.Stderr = dir, &stderr
		out, _ := command.Output()
		require.Equal(t, code, command.ProcessState.ExitCode(), "%v\n%s%s", args, out, &stderr)
		return string(out)
	}
	write := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}

	labels := []string{"acme"}
	for i := range api.MaxLabels - 1 {
		labels = append(labels, fmt.Sprint("rival-", i))
	}
	write("servers.csv", "name,country,site,lat,lon,interval,labels\nown,US-CO,Denver,39.74,-104.99,5,acme\ntheirs,US-CO,Secret,39.74,-104.99,5,rival-0\n"+
		"shared,US-CO,Denver,39.74,-104.99,5,"+strings.Join(labels, ";"))
	today := time.Now().UTC().Format(time.DateOnly)
	run(hostKey, 0, "fleet", "enrol", "servers.csv")
	write("token", run(hostKey, 0, "fleet", "tokens", "create", "--uses", "3"))
	create := []string{"api-keys", "create", "--tenant", sandbox.Tenant, "--scope"}
	for _, wider := range [][]string{{"customer"}, {"audit", "--server-label", "acme"}, {"customer,audit", "--server-label", "acme"}} {
		require.Error(t, lab.Command(lab.Env(lab.AdminKey), slices.Concat(create, wider)...).Run(), wider)
	}
	key := strings.TrimSpace(run(lab.AdminKey, 0, append(create, "customer", "--server-label", "acme")...))
	assert.Contains(t, run(lab.AdminKey, 0, "api-keys", "list"), "customer:acme")

	var posted atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		assert.NotRegexp(t, others, string(body))
		posted.CompareAndSwap(false, strings.Contains(string(body), "not_at_site"))
	}))
	t.Cleanup(receiver.Close)
	start := func(env []string, args ...string) {
		command := lab.Command(env, args...)
		command.Dir = dir
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
	}
	start(append(lab.Env(key), "REGIONCHECK_WEBHOOK_SECRET="+strings.Repeat("A", 32)), "fleet", "notify", receiver.URL, "--cursor", "cursor")
	rawlins := geo.Point{Lat: 41.79, Lon: -107.24}
	for name, at := range map[string]geo.Point{"own": labtest.Denver, "shared": rawlins, "theirs": rawlins} {
		start(append(lab.EnvAt(at), "REGIONCHECK_API_KEY="), "agent", "--tenant", sandbox.Tenant, "--name", name, "--key", name+".key", "--join-token-file", "token")
	}
	var all api.FleetStatus
	require.Eventually(t, func() bool {
		all, _ = lab.As(hostKey).FleetStatus(t.Context(), api.FleetQuery{})
		return all.States[api.StateConfirmed] == 1 && all.States[api.StateUnconfirmed] == 2 && posted.Load()
	}, 2*time.Minute, 200*time.Millisecond)

	keys, err := lab.As("").Keys(t.Context())
	require.NoError(t, err)
	verify := func(file string) string { return run("", 0, "verify", file, "--lab", "--key", keys.AuditKey) }
	status := run(key, 3, "fleet", "status")
	assert.Regexp(t, `shared +US-CO +Denver +unconfirmed`, status)
	statement := run(key, 0, "fleet", "statement", "--from", today)
	write("statement.txt", statement)
	assert.Regexp(t, `label acme(?s).* 1 CONFIRMED, [1-9]`, verify("statement.txt"))
	run(key, 0, "audit", "export", "own.jsonl", "--from", today)
	assert.Contains(t, verify("own.jsonl"), `while they had the label "acme"`)
	run(key, 0, "audit", "export", "own.csv", "--label", "acme")
	assert.NotRegexp(t, others, status)
	assert.NotRegexp(t, `\b(`+others+`)\b`, statement)
	for _, name := range []string{"own.jsonl", "own.csv"} {
		file, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		assert.Regexp(t, `\bown\b`, string(file))
		assert.Regexp(t, `[",]shared[",]`, string(file))
		assert.NotRegexp(t, `\b(`+others+`)\b`, string(file))
		write("all-"+name, strings.Replace(string(file), `"label":"acme",`, "", 1))
	}
	run("", 3, "verify", "all-own.jsonl", "--lab", "--key", keys.AuditKey)

	ask := func(pattern string) (int, string) {
		method, path, _ := strings.Cut(pattern, " ")
		request, err := http.NewRequestWithContext(t.Context(), method, lab.URLs[0]+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+key)
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: lab.Roots()}, DisableKeepAlives: true}
		answer, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer answer.Body.Close()
		body, err := io.ReadAll(answer.Body)
		require.NoError(t, err)
		return answer.StatusCode, string(body)
	}
	refused, open := keyedRoutes(t)
	page, err := lab.As(hostKey).BeginExtract(t.Context(), api.AuditQuery{}, all.Seq)
	require.NoError(t, err)
	for _, pattern := range append(refused,
		"GET /v1/console/key", "GET /v1/console/activity", "GET /v1/console/verdicts", "GET /v1/console/verdicts/x", "POST /v1/console/removed", "POST /v1/console/map",
		"GET /v1/audit/checkpoint?up_to=1", "GET /v1/audit/extract?up_to=1&label=rival-0", "GET /v1/audit/extract/next?manifest="+page.Manifest,
		"GET /v1/fleet/metrics?label=rival-0", "GET /v1/fleet/changes?label=rival-0", "GET /v1/fleet/statement?label=rival-0", "GET /v1/fleet/status?label=",
	) {
		code, body := ask(pattern)
		assert.Equal(t, http.StatusForbidden, code, "%s: %s", pattern, body)
		assert.Contains(t, body, "held to the label acme", pattern)
	}
	for _, pattern := range open {
		code, body := ask(pattern)
		assert.NotEqual(t, http.StatusForbidden, code, pattern)
		assert.NotRegexp(t, others, body, pattern)
	}
	theirs := all.Servers[slices.IndexFunc(all.Servers, func(s api.ServerStatus) bool { return s.Name == "theirs" })].Challenge
	none := strings.Repeat("0", len(theirs))
	_, ofTheirs := ask("GET /v1/verdicts/" + theirs)
	_, ofNone := ask("GET /v1/verdicts/" + none)
	assert.Equal(t, ofNone, strings.ReplaceAll(ofTheirs, theirs, none))
}

// keyedRoutes returns a request for each described route that needs an API key, by whether a customer's will do.
func keyedRoutes(t *testing.T) (refused, open []string) {
	t.Helper()
	var document struct {
		Paths map[string]map[string]struct{ Security []map[string][]string }
	}
	require.NoError(t, yaml.Unmarshal([]byte(api.OpenAPI), &document))
	for path, operations := range document.Paths {
		for method, operation := range operations {
			pattern := strings.ToUpper(method) + " " + regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "x")
			if security := fmt.Sprint(operation.Security); strings.Contains(security, string(api.ScopeCustomer)) {
				open = append(open, pattern)
			} else if strings.Contains(security, "apiKey") {
				refused = append(refused, pattern)
			}
		}
	}
	require.Greater(t, len(refused), 50)
	return refused, open
}
