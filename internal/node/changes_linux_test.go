package node_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"regioncheck/api"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/keyring"
)

// A change is one request, with an Idempotency-Key of its own.
type change struct{ method, path, body, once, answer string }

// changer makes changes through one coordinator, and holds each to what all changes promise.
type changer struct {
	*cluster
	http   *http.Client
	made   []change
	routes []string

	mu  sync.Mutex
	log bytes.Buffer
}

func (c *changer) Write(line []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log.Write(line)
}

func (c *changer) logged() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Count(c.log.Bytes(), []byte(`msg="changed by request"`))
}

func (c *changer) send(ctx context.Context, key string, ch change, body io.Reader) (int, string) {
	request, err := http.NewRequestWithContext(ctx, ch.method, c.URLs[0]+ch.path, body)
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, api.IdempotencyHeader: {ch.once}, api.TenantHeader: {tenant}}
	if ch.body != "" {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := c.http.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(answer)
}

// succeed repeats a request for as long as it gets retry-later.
func (c *changer) succeed(ch change) string {
	for deadline := time.Now().Add(patience); ; time.Sleep(tick) {
		status, answer := c.send(c.t.Context(), c.AdminKey, ch, strings.NewReader(ch.body))
		if status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			require.Equal(c.t, http.StatusOK, status, "%s %s: %s", ch.method, ch.path, answer)
			return answer
		}
	}
}

func (c *changer) state() (state []string) {
	for _, path := range []string{"tenants", "api-keys", "regions", "keyring", "audit/holds", "audit/changes", "fleet/tokens", "join-tokens"} {
		state = append(state, c.succeed(change{method: "GET", path: "/v1/" + path}))
	}
	for _, node := range decoded[[]api.Node](c.cluster, "nodes", "list") {
		state = append(state, fmt.Sprint(node.NodeSpec))
	}
	var status api.Status
	require.NoError(c.t, json.Unmarshal([]byte(c.succeed(change{method: "GET", path: "/v1/status"})), &status))
	state = append(state, fmt.Sprint(len(status.Replicas)))
	for _, v := range status.Verifiers {
		state = append(state, fmt.Sprint(v.Name, v.Draining))
	}
	return state
}

// do makes a change on a route, whose wildcards it fills from args, and returns the answer's "id".
func (c *changer) do(route string, body any, args ...any) string {
	c.t.Helper()
	pattern, _, _ := strings.Cut(route, "?")
	c.routes = append(c.routes, pattern)
	method, path, _ := strings.Cut(strings.NewReplacer("{name}", "%s", "{id}", "%s", "{hash}", "%s").Replace(route), " ")
	ch := change{method: method, path: fmt.Sprintf(path, args...), once: fmt.Sprint(len(c.made))}
	if text, isText := body.(string); isText {
		ch.body = text
	} else {
		encoded, err := json.Marshal(body)
		require.NoError(c.t, err)
		ch.body = string(encoded)
	}
	if ch.body != "" && !strings.HasSuffix(route, "/recover") {
		c.revokeMeanwhile(ch)
	}
	lines := c.logged()
	ch.answer = c.succeed(ch)
	assert.Greater(c.t, c.logged(), lines, "%s must be logged", route)
	c.made = append(c.made, ch)
	var answer struct {
		ID string `json:"id"`
	}
	_ = json.Unmarshal([]byte(ch.answer), &answer) // Some are lists.
	return answer.ID
}

// revokeMeanwhile sends a change whose key is revoked after the coordinator has asked for the body.
func (c *changer) revokeMeanwhile(ch change) {
	key := decoded[api.APIKey](c.cluster, "api-keys", "create", "--scope", "admin")
	body, writer := io.Pipe()
	admitted, before := make(chan struct{}), make(chan []string, 1)
	go func() {
		defer writer.Close()
		<-admitted
		c.must("api-keys", "revoke", key.ID)
		before <- c.state()
		_, _ = io.WriteString(writer, ch.body)
	}()
	status, _ := c.send(httptrace.WithClientTrace(c.t.Context(), &httptrace.ClientTrace{Got100Continue: sync.OnceFunc(func() { close(admitted) })}), key.Secret, ch, body)
	assert.NotEqual(c.t, http.StatusOK, status, ch.path)
	assert.Equal(c.t, <-before, c.state(), "%s %s with a revoked key", ch.method, ch.path)
}

// changingRoutes are those of the API's description that take an API key or the recovery key, and are no read or check.
func changingRoutes(t *testing.T) (routes []string) {
	t.Helper()
	var document struct {
		Paths map[string]map[string]struct{ Security []map[string][]string }
	}
	require.NoError(t, yaml.Unmarshal([]byte(api.OpenAPI), &document))
	for path, operations := range document.Paths {
		for method, operation := range operations {
			changes := slices.ContainsFunc(operation.Security, func(s map[string][]string) bool {
				return len(s["apiKey"]) > 0 && !slices.Contains([]string{"check", "monitor", "audit"}, s["apiKey"][0])
			})
			if method != "get" && changes {
				routes = append(routes, strings.ToUpper(method)+" "+path)
			}
		}
	}
	return append(routes, "POST /v1/api-keys/recover")
}

func TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce(t *testing.T) {
	t.Parallel()
	c := &changer{cluster: start(t, 1, 1, 5), http: &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ExpectContinueTimeout: patience,
	}}}
	defer c.http.CloseIdleConnections()
	c.stop("c1")
	c.runWith("c1", node.Config{Credentials: c.Credentials("c1"), Log: slog.New(slog.NewTextHandler(io.MultiWriter(c, t.Output()), nil))})
	c.awaitHealth()

	// Later changes undo earlier ones, some of which changed nothing.
	c.do("PUT /v1/tenants/{name}", `{"fresh_seconds":100}`, tenant)
	c.do("PUT /v1/tenants/{name}", `{"fresh_seconds":200}`, tenant)
	c.do("DELETE /v1/api-keys/{id}", "", c.do("POST /v1/api-keys", `{"scopes":["check"]}`))
	recovery, err := os.ReadFile(c.RecoveryKeyFile)
	require.NoError(t, err)
	secret := keyring.RecoverySecret(bytes.TrimSpace(recovery))
	c.do("POST /v1/api-keys/recover", secret.Proof())
	for _, each := range []keyring.RecoverySecret{keyring.NewRecoverySecret(), secret} {
		public, err := each.Public()
		require.NoError(t, err)
		c.do("PUT /v1/keyring/recovery", public)
	}
	audit, err := keyfile.ReadEd25519(c.AuditKeyFile)
	require.NoError(t, err)
	staged := decoded[api.Key](c.cluster, "keys", "stage", "signing")
	c.do("PUT /v1/keyring/endorsements", api.Endorsements{
		AuditKey: c.AuditKey, Signatures: map[string]api.Bytes{staged.ID: ed25519.Sign(audit, api.EndorsedMessage(staged.Public))},
	})
	c.do("POST /v1/keyring/{id}/revoke", "", staged.ID)
	c.do("POST /v1/keyring/{id}/activate?force=true", "", c.do("POST /v1/keyring?kind=sealing", ""))

	narrow := strings.ReplaceAll(wide, "70", "60")
	for _, border := range []string{wide, wide, narrow, strings.ReplaceAll(wide, "70", "50")} {
		c.do("PUT /v1/regions/{name}", border, "own")
	}
	var uploaded api.Region
	require.NoError(t, json.Unmarshal([]byte(c.made[len(c.made)-1].answer), &uploaded))
	assert.JSONEq(t, c.succeed(change{method: "GET", path: "/v1/regions/own"}), c.made[len(c.made)-1].answer)
	c.do("DELETE /v1/regions/{name}/versions/{hash}", "", "own", uploaded.Versions[2].Hash)
	c.do("PUT /v1/regions/{name}/recheck", api.Recheck{SpeedKmh: 105, MaxSeconds: 1200}, "own")
	c.do("DELETE /v1/regions/{name}/recheck", "", "own")
	c.do("PUT /v1/regions/{name}/zones", strings.Replace(narrow, `"centre"`, `"name":"all","centre"`, 1), "own")
	c.do("DELETE /v1/regions/{name}/zones", "", "own")

	servers := []api.Server{{Name: "a", Placement: api.Placement{Region: "wide", Site: "here", Position: api.Point{Lat: 10, Lon: 10}}}}
	c.do("POST /v1/audit/erasures", `{"subject":"alice"}`)
	c.do("POST /v1/fleet/servers", servers)
	c.do("POST /v1/fleet/servers", servers)
	c.do("POST /v1/fleet/csv", "name,country,site,lat,lon\nb,wide,here,10,10\n")
	c.do("PATCH /v1/fleet/servers/{name}", `{"interval_seconds":7200}`, "a")
	c.do("POST /v1/fleet/removals", []string{"a", "b"})
	c.do("DELETE /v1/fleet/tokens/{id}", "", c.do("POST /v1/fleet/tokens", `{"uses":1}`))
	c.do("DELETE /v1/audit/holds/{id}", "", c.do("POST /v1/audit/holds", `{"subject":"bob"}`))
	c.do("PUT /v1/audit/least-age", `{"days":0}`)
	c.do("PUT /v1/audit/least-age", `{"days":9}`)

	c.do("POST /v1/upgrade/finish", "")
	c.do("POST /v1/undrain?node=v1", "")
	c.do("POST /v1/drain?force=true&node=v1&node=v2&node=v3&node=v4", "")
	nodes := decoded[[]api.Node](c.cluster, "nodes", "list")
	v2 := nodes[slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == "v2" })].NodeSpec
	for _, v2.ErrorKm = range []float64{5, 40} {
		v2.PeerUDP = cmp.Or(v2.PeerUDP, v2.Address) // It is then on probation.
		c.do("PUT /v1/nodes/{name}", v2, "v2")
	}
	c.do("POST /v1/nodes/{name}/resurvey", "", "v2")
	c.do("POST /v1/nodes/{name}/revoke", "", "v3")
	c.do("POST /v1/nodes/{name}/rotate", "", "l1")
	c.do("DELETE /v1/nodes/{name}?force=true", "", "v4")
	l2 := api.NodeSpec{Name: "l2", Role: "ledger", Address: c.host() + ":17400"}
	c.do("POST /v1/join-tokens", api.Invitation{Node: l2})
	c.do("DELETE /v1/join-tokens/{name}", "", "l2")
	c.must("join", t.TempDir(), "--token-file", c.file(c.must("replica", "add", "l2", "--address", l2.Address)))
	c.do("DELETE /v1/nodes/{name}?force=true", "", "l2")
	c.must("join", t.TempDir(), "--token-file", c.file(c.must("replica", "add", "l2", "--address", l2.Address)))

	assert.ElementsMatch(t, changingRoutes(t), slices.Compact(slices.Sorted(slices.Values(c.routes))))
	before := c.state()
	for _, ch := range c.made {
		assert.JSONEq(t, ch.answer, c.succeed(ch), "the repeat of %s %s", ch.method, ch.path)
		require.Equal(t, before, c.state(), "the repeat of %s %s", ch.method, ch.path)
	}
}

func TestARepeatedUploadOfZonesGetsItsAnswerThoughTheBorderHasMoved(t *testing.T) {
	t.Parallel()
	c := &changer{cluster: start(t, 1, 1, 5), http: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}}
	defer c.http.CloseIdleConnections()
	square := func(west int) string {
		return fmt.Sprintf(`{"type":"Feature","properties":{"name":"all"},"geometry":{"type":"Polygon",`+
			`"coordinates":[[[%[1]d,9],[%[2]d,9],[%[2]d,11],[%[1]d,11],[%[1]d,9]]]}}`, west, west+2)
	}
	c.succeed(change{method: "PUT", path: "/v1/regions/own?centre=10,10", body: square(9)})
	zones := change{method: "PUT", path: "/v1/regions/own/zones", body: square(9), once: "1"}
	first := c.succeed(zones)
	c.succeed(change{method: "PUT", path: "/v1/regions/own?centre=10,51", body: square(50)})
	assert.JSONEq(t, first, c.succeed(zones))
}
