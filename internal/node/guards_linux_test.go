package node_test

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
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
	"regioncheck/client/operator"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

// together runs the commands at once, each through its own coordinator, and counts those that succeed.
func (c *cluster) together(commands ...[]string) (succeeded int) {
	codes := make([]int, len(commands))
	var running sync.WaitGroup
	for i, args := range commands {
		running.Go(func() { codes[i], _, _ = c.settled(append(args, "--url", c.URLs[i])...) })
	}
	running.Wait()
	return len(slices.DeleteFunc(codes, func(code int) bool { return code != 0 }))
}

func TestOfTwoStopsAtOnceThatAreSafeOnlyAloneOneIsRefused(t *testing.T) {
	simtest.Test(t, testOfTwoStopsAtOnceThatAreSafeOnlyAloneOneIsRefused)
}

func testOfTwoStopsAtOnceThatAreSafeOnlyAloneOneIsRefused(t *testing.T) {
	c := start(t, 3, 2, 5)
	assert.Equal(t, 1, c.together([]string{"verifiers", "drain", "v1"}, []string{"verifiers", "drain", "v3"}))
	assert.LessOrEqual(t, c.together([]string{"replica", "remove", "l2"}, []string{"replica", "remove", "l3"}), 1)
}

func TestARemovedCoordinatorStrandsNobodyAndLosesItsOpenConnections(t *testing.T) {
	simtest.Test(t, testARemovedCoordinatorStrandsNobodyAndLosesItsOpenConnections)
}

func testARemovedCoordinatorStrandsNobodyAndLosesItsOpenConnections(t *testing.T) {
	c := start(t, 1, 1, 5)
	id, _ := c.credentialsOf("c1")
	host := c.host()
	c.join("c2", c.must("coordinators", "add", "c2", "--address", host+":17443", "--node-address", host+":17401"))
	c.URLs = []string{"https://" + host + ":17443"}
	c.await("status", "c1")

	conn, err := id.Dial(t.Context(), host+":17443", identity.Coordinator)
	require.NoError(t, err)
	defer conn.Close()
	answers := bufio.NewReader(conn)
	served := func() bool {
		_, _ = io.WriteString(conn, "POST /v1/peer-health HTTP/1.1\r\nHost: c2\r\nContent-Length: 0\r\n\r\n")
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	require.True(t, served())

	c.ousted = "c1"
	var code int
	var stderr string
	require.Eventually(t, func() bool { // On a busy machine c2 may stall, and is then rightly unready for a moment.
		code, _, stderr = c.settled("coordinators", "remove", "c1")
		return !strings.Contains(stderr, "no coordinator would be ready")
	}, patience, tick)
	require.Zero(t, code, stderr)
	for _, name := range []string{"l1", "v1", "v2", "v3", "v4", "v5"} {
		_, state := c.credentialsOf(name)
		assert.Contains(t, state.Cluster.Coordinators, host+":17443", name)
	}
	require.Eventually(t, func() bool { return !served() }, patience, tick)
}

// front returns the flags that send a command to c1 through a proxy.
func (c *cluster) front(configure func(*httputil.ReverseProxy)) []string {
	target, err := url.Parse(c.URLs[0])
	require.NoError(c.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	configure(proxy)
	server := httptest.NewTLSServer(proxy)
	c.t.Cleanup(server.Close)
	return []string{"--url", server.URL, "--ca", c.file(pemOf("CERTIFICATE", server.Certificate().Raw))}
}

func TestAJoinWhoseAnswerIsLostCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 0)
	front := c.front(func(proxy *httputil.ReverseProxy) {
		proxy.ModifyResponse = func(r *http.Response) error {
			if r.Request.URL.Path == enrol.JoinPath && r.StatusCode == http.StatusOK {
				return errors.New("lost")
			}
			return nil
		}
		proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusTeapot) }
	})
	lose := func(args ...string) {
		code, _, _ := c.command(append(args, front...)...)
		require.NotZero(t, code)
	}

	require.NoError(t, os.MkdirAll(filepath.Join(c.Credentials("l2"), "lost+found"), 0o700))
	join := []string{"join", c.Credentials("l2"), "--token-file", c.file(c.must("replica", "add", "l2", "--address", c.host()+":17400"))}
	lose(join...)
	c.must(join...)
	c.run("l2")

	plan := install.Plan{Nodes: []api.NodeSpec{{Name: "l3", Role: "ledger", Address: c.host() + ":17400"}}}
	for _, node := range decoded[[]api.Node](c, "nodes", "list") {
		plan.Nodes = append(plan.Nodes, node.NodeSpec)
	}
	encoded, err := json.Marshal(plan)
	require.NoError(t, err)
	apply := []string{"apply", c.Dir, "--plan", c.file(string(encoded))}
	c.awaitHealth()
	lose(apply...)
	c.must(apply...)
	c.run("l3")
	c.awaitHealth()
	assert.Contains(t, c.must(apply...), "matches the plan")

	// With l3 down, the ledger cannot do without l2.
	c.stop("l3")
	c.refused(1, "l2 works", "join", t.TempDir(), "--token-file", c.file(c.must("replica", "replace", "l2")))
}

func TestApplyLeavesANodeThatJoinedElsewhereAfterAFailedJoin(t *testing.T) {
	simtest.Test(t, testApplyLeavesANodeThatJoinedElsewhereAfterAFailedJoin)
}

func testApplyLeavesANodeThatJoinedElsewhereAfterAFailedJoin(t *testing.T) {
	c := start(t, 1, 1, 0)
	token := c.must("verifiers", "add", "v1", "--address", c.host()+":17402", "--metro", "v1", "--position", "10,10", "--error-km", "10")
	c.refused(1, "unknown", "join", c.Credentials("v1"), "--token-file", c.file("mistyped"))
	c.must("join", t.TempDir(), "--token-file", c.file(token))

	var plan install.Plan
	for _, node := range decoded[[]api.Node](c, "nodes", "list") {
		plan.Nodes = append(plan.Nodes, node.NodeSpec)
	}
	encoded, err := json.Marshal(plan)
	require.NoError(t, err)
	assert.Contains(t, c.must("apply", c.Dir, "--plan", c.file(string(encoded))), "matches the plan")
}

func pemOf(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func TestACoordinatorWithAnExpiredPublicCertificateCountsForNothing(t *testing.T) {
	simtest.Test(t, testACoordinatorWithAnExpiredPublicCertificateCountsForNothing)
}

func testACoordinatorWithAnExpiredPublicCertificateCountsForNothing(t *testing.T) {
	c := start(t, 1, 2, 0)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	expired := &x509.Certificate{NotAfter: time.Now().Add(-time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, expired, expired, &key.PublicKey, key)
	require.NoError(t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	c.stop("c2")
	c.runWith("c2", node.Config{Credentials: c.Credentials("c2"), TLSCert: c.file(pemOf("CERTIFICATE", cert)), TLSKey: c.file(pemOf("PRIVATE KEY", private))})
	require.Eventually(t, func() bool {
		_, stdout, _ := c.command("status", "--url", c.URLs[0])
		return strings.Contains(stdout, "--tls-cert")
	}, patience, tick)
	c.refused(3, "no coordinator would be ready", "status", "c1", "--url", c.URLs[0])
}

func TestAVerifierThatCannotListenLearnsTheCorrection(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 5)
	c.stop("v1")
	_, state := c.credentialsOf("v1")
	taken, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", state.Spec.Address)
	require.NoError(t, err)
	defer taken.Close()
	state.Spec.Address = c.host() + ":17402"
	require.NoError(t, settledCall(func() error { return operator.For(c.client(c.AdminKey)).EditNode(t.Context(), state.Spec) }))
	c.run("v1")
	c.awaitHealth()
}

func TestADrainThatIsWeighedByPeopleIsStillGuarded(t *testing.T) {
	t.Parallel()
	c := start(t, 1, 1, 5)
	service := operator.For(c.client(c.AdminKey))
	var raced atomic.Bool
	front := c.front(func(proxy *httputil.ReverseProxy) {
		proxy.ModifyResponse = func(r *http.Response) error { // Another drain comes after the command's last look.
			if r.Request.URL.Path == "/v1/in-service" && r.StatusCode == http.StatusOK && !raced.Swap(true) {
				c.await("verifiers", "drain", "v3", "--force")
			}
			return nil
		}
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		raced.Store(false)
		_, err := service.Undrain(c.t.Context(), "v*")
		require.NoError(t, err)
		_, _, stderr := c.command(append(front, "verifiers", "drain", "v1", "--people", c.file("lat,lon,people\n10,10,1000\n"))...)
		assert.Contains(t, stderr, "v3 was drained meanwhile")
	}, patience, tick)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := service.DrainWeighed(c.t.Context(), []string{"v3"}, "v1")
		assert.ErrorContains(t, err, "wide would stop being surrounded")
	}, patience, tick)
}

// awaitConflict repeats a call while its answer is retry-later, and requires it to be refused for that reason.
func (c *cluster) awaitConflict(why string, call func() error) {
	c.t.Helper()
	var err error
	require.Eventually(c.t, func() bool {
		err = call()
		problem, answered := errors.AsType[*api.Problem](err)
		return !answered || !problem.Temporary()
	}, patience, tick)
	require.ErrorContains(c.t, err, why)
}

func TestAnOutageLeavesTheOtherVerifiersGuarded(t *testing.T) {
	simtest.Test(t, testAnOutageLeavesTheOtherVerifiersGuarded)
}

func testAnOutageLeavesTheOtherVerifiersGuarded(t *testing.T) {
	c := start(t, 1, 1, 5)
	c.stop("v4")
	c.stop("v5")
	require.Eventually(t, func() bool {
		_, stdout, _ := c.command("status")
		return strings.Contains(stdout, "3 of 5 verifiers are in service")
	}, patience, tick)
	c.await("verifiers", "drain", "v1")
	const why = "back in service, wide would stop being surrounded"
	c.refused(3, why, "verifiers", "retire", "v2", "--wait", "0")
	service := operator.For(c.client(c.AdminKey))
	c.awaitConflict(why, func() error { return service.RemoveNode(t.Context(), "v2", false) })
	c.awaitConflict(why, func() error {
		_, err := service.Drain(t.Context(), false, "v2")
		return err
	})
	c.await("verifiers", "retire", "v4")
}

func TestTheServiceWeighsRotationsAndMoves(t *testing.T) {
	simtest.Test(t, testTheServiceWeighsRotationsAndMoves)
}

func testTheServiceWeighsRotationsAndMoves(t *testing.T) {
	c := start(t, 1, 1, 5)
	const why = "wide would stop being surrounded"
	service, moved := operator.For(c.client(c.AdminKey)), c.draft()
	moved.spec("v1").ErrorKm = 11
	c.must("verifiers", "drain", "v3", "--force")
	c.awaitConflict(why, func() error { return service.RotateNode(t.Context(), "v1") })
	c.awaitConflict(why, func() error { return service.EditNode(t.Context(), *moved.spec("v1")) })
	c.must(moved.apply("--force")...)
	require.NoError(t, service.ForceRotateNode(t.Context(), "v1"))
}
