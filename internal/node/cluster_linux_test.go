package node_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/geo"
	"regioncheck/internal/node"
	"regioncheck/internal/verifier/stamp/stamptest"
)

const (
	tenant = "northline"

	// wide is so large that a prover on this machine is confirmed however busy the machine is.
	wide = `{"type":"Feature","properties":{"centre":[10,10]},"geometry":
		{"type":"Polygon","coordinates":[[[-50,-50],[70,-50],[70,70],[-50,70],[-50,-50]]]}}`

	patience = 2 * time.Minute
	tick     = 50 * time.Millisecond
)

// A cluster is nodes that run in this process, each on its own loopback address. It can run in fake time.
type cluster struct {
	*install.Installation
	t      *testing.T
	subnet string
	hosts  int
	stops  map[string]func()
	// ousted is a coordinator that is removed while it runs, and so exits with an error.
	ousted string
	// tenantKey has every scope of tenant.
	tenantKey string
	// shared is a client of the tenant that follows trust.
	shared atomic.Pointer[client.Client]
}

// No two clusters of one run share a subnet.
var (
	network, firstSubnet = 1 + rand.N(250), rand.Int32N(250)
	subnets              atomic.Int32
)

func newSubnet() string { return fmt.Sprintf("127.%d.%d", network, (firstSubnet+subnets.Add(1))%250) }

// start installs and runs a cluster. Its verifiers v1, v2 and so on stand evenly around the centre
// of the region "wide".
func start(t *testing.T, replicas, coordinators, verifiers int) *cluster {
	t.Helper()
	stamptest.FollowFakeTime()
	c := &cluster{t: t, subnet: newSubnet(), stops: map[string]func(){}}
	plan := c.plan(replicas, coordinators, verifiers)
	var err error
	c.Installation, err = install.Init(t.TempDir(), plan)
	require.NoError(t, err)
	t.Cleanup(c.stopAll)
	for _, spec := range plan.Nodes {
		c.run(spec.Name)
	}
	c.open()
	return c
}

func (c *cluster) plan(replicas, coordinators, verifiers int) install.Plan {
	plan := install.Plan{Lab: true}
	for i := range replicas {
		plan.Nodes = append(plan.Nodes, api.NodeSpec{Name: fmt.Sprint("l", i+1), Role: "ledger", Address: c.host() + ":17400"})
	}
	for i := range coordinators {
		host := c.host()
		plan.Nodes = append(plan.Nodes, api.NodeSpec{Name: fmt.Sprint("c", i+1), Role: "coordinator", Address: host + ":17443", NodeAddress: host + ":17401"})
	}
	for i := range verifiers {
		name, at := fmt.Sprint("v", i+1), geo.Destination(geo.Point{Lat: 10, Lon: 10}, 360*float64(i)/float64(verifiers), 5)
		plan.Nodes = append(plan.Nodes, api.NodeSpec{
			Name: name, Role: "verifier", Address: c.host() + ":17402", Metro: name, Position: api.Point(at), ErrorKm: 10,
		})
	}
	return plan
}

func (c *cluster) stopAll() {
	var stopping sync.WaitGroup
	for _, stop := range c.stops {
		stopping.Go(stop)
	}
	stopping.Wait()
	clear(c.stops)
}

// open waits for the nodes, and adds the tenant and the region.
func (c *cluster) open() {
	c.awaitHealth()
	c.must("tenants", "add", tenant)
	c.tenantKey = c.must("api-keys", "create", "--tenant", tenant, "--scope", "check,audit,regions")
	c.must("region", "upload", "wide", c.file(wide))
	c.shared.Store(c.client(c.tenantKey))
}

func (c *cluster) host() string {
	c.hosts++
	return fmt.Sprint(c.subnet, ".", c.hosts)
}

func (c *cluster) file(content string) string {
	path := filepath.Join(c.t.TempDir(), "file")
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (c *cluster) data(name string) string { return filepath.Join(c.Dir, "data", name) }

func (c *cluster) run(name string) {
	c.runWith(name, node.Config{Credentials: c.Credentials(name), Data: c.data(name)})
}

func (c *cluster) runWith(name string, config node.Config) {
	ctx, cancel := context.WithCancel(context.Background())
	config.Log = cmp.Or(config.Log, slog.New(slog.NewTextHandler(c.t.Output(), nil)))
	if simtest.Current() != nil && !config.SourceIP.IsValid() {
		config.SourceIP = c.ip(name)
	}
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, config) }()
	c.stops[name] = func() {
		cancel()
		if err := <-result; name != c.ousted {
			assert.NoError(c.t, err, name)
		}
	}
}

func (c *cluster) stop(name string) {
	c.stops[name]()
	delete(c.stops, name)
	if simtest.Current() == nil {
		c.awaitForks()
	}
}

// join trades a token for the named node's credentials, in place of any that it had, and runs it.
func (c *cluster) join(name, token string) {
	require.NoError(c.t, os.RemoveAll(c.Credentials(name)))
	c.must("join", c.Credentials(name), "--token-file", c.file(token))
	c.run(name)
}

// command runs regioncheck as the operator, unless args give another key.
func (c *cluster) command(args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	var shared []string
	for _, flag := range [][]string{{"--url", strings.Join(c.URLs, ",")}, {"--ca", c.CAFile}, {"--api-key", c.AdminKey}} {
		if !slices.Contains(args, flag[0]) {
			shared = append(shared, flag...)
		}
	}
	code = cli.Run(c.t.Context(), slices.Concat(shared, args), nil, &out, &errs)
	return code, strings.TrimSpace(out.String()), errs.String()
}

// waitedOut matches a refusal that the command waited out by itself. To run it again for that would make its change twice.
var waitedOut = regexp.MustCompile(`(?m)^Not yet: .*$`)

// settled repeats a command while the coordinator is unsure of its verifiers or its catalog, as it is after a busy machine has stalled it.
func (c *cluster) settled(args ...string) (code int, stdout, stderr string) {
	for deadline := time.Now().Add(patience); ; time.Sleep(tick) {
		code, stdout, stderr = c.command(args...)
		said := waitedOut.ReplaceAllString(stderr, "")
		if code != 0 && slices.Contains(args, "--json") { // Its problems are then in the output.
			said += stdout
		}
		unsure := strings.Contains(said, roster.ErrGracePeriod.Error()) || strings.Contains(said, catalog.ErrStale.Error())
		if !unsure || time.Now().After(deadline) {
			return code, stdout, stderr
		}
	}
}

// settledCall is settled for a call of the API. Only the refusal of a coordinator that is unsure of its verifiers is repeated.
func settledCall(call func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(tick) {
		err := call()
		if err == nil || !strings.Contains(err.Error(), roster.ErrGracePeriod.Error()) || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *cluster) must(args ...string) string {
	c.t.Helper()
	code, stdout, stderr := c.settled(args...)
	require.Zero(c.t, code, "%v: %s%s", args, stdout, stderr)
	return stdout
}

// refused requires a command to end with that code, and to say why.
func (c *cluster) refused(code int, why string, args ...string) {
	c.t.Helper()
	got, stdout, stderr := c.settled(args...)
	require.Equal(c.t, code, got, "%v: %s%s", args, stdout, stderr)
	require.Contains(c.t, stdout+stderr, why)
}

// decoded returns a command's --json output.
func decoded[T any](c *cluster, args ...string) (value T) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.must(append(args, "--json")...)), &value))
	return value
}

// await repeats a command until it succeeds.
func (c *cluster) await(args ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		code, stdout, stderr := c.command(args...)
		assert.Zero(t, code, "%v: %s%s", args, stdout, stderr)
	}, patience, tick)
}

// awaitHealth waits until every coordinator says that all is well.
func (c *cluster) awaitHealth() {
	c.t.Helper()
	for _, url := range c.URLs {
		c.await("status", "--url", url)
	}
}

// client trusts what CAFile holds now.
func (c *cluster) client(apiKey string) *client.Client {
	pem, err := os.ReadFile(c.CAFile)
	require.NoError(c.t, err)
	roots := x509.NewCertPool()
	require.True(c.t, roots.AppendCertsFromPEM(pem))
	service, err := client.New(client.Config{URLs: c.URLs, APIKey: apiKey, RootCAs: roots})
	require.NoError(c.t, err)
	c.t.Cleanup(service.Close)
	return service
}
