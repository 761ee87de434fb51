package node_test

import (
	"bufio"
	"context"
	"crypto/x509"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cli/recall"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

func (c *cluster) credentialsOf(name string) (*identity.Identity, credentials.State) {
	id, state, err := credentials.Load(c.Credentials(name))
	require.NoError(c.t, err)
	return id, state
}

func (c *cluster) trusted(name string) []*x509.Certificate {
	id, _ := c.credentialsOf(name)
	return id.Trusted()
}

// checkInFails reports whether every coordinator turns id away.
func (c *cluster) checkInFails(id *identity.Identity) bool {
	caller := enrol.NewCaller(id)
	defer caller.Reset()
	path := enrol.CheckInPath + "?" + enrol.Report{Supports: version.Newest}.Query()
	return !slices.ContainsFunc(c.URLs, func(url string) bool {
		return caller.Post(c.t.Context(), strings.TrimPrefix(url, "https://"), path, enrol.CheckIn{}, new(enrol.News)) == nil
	})
}

// statusFor sends one request over mutual TLS, with no API key.
func (c *cluster) statusFor(id *identity.Identity, route string) int {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.URLs[0]+path, strings.NewReader("{}"))
	require.NoError(c.t, err)
	request.Header.Set(api.TenantHeader, tenant)
	conn, err := id.Dial(c.t.Context(), request.Host, identity.Coordinator)
	require.NoError(c.t, err)
	defer conn.Close()
	require.NoError(c.t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestAVerifiersKeysOpenNothingElse(t *testing.T) {
	simtest.Test(t, testAVerifiersKeysOpenNothingElse)
}

func testAVerifiersKeysOpenNothingElse(t *testing.T) {
	c := start(t, 1, 1, 5)
	_, verdict := c.confirm()
	id, state := c.credentialsOf("v1")
	require.False(t, c.checkInFails(id), "the credentials are good")

	for _, route := range []string{
		"POST /v1/challenges", "GET /v1/audit", "GET /v1/audit/records", "GET /v1/audit/head", "GET /v1/verdicts/" + verdict.Challenge,
		"GET /v1/regions", "GET /v1/tenants", "GET /v1/api-keys", "POST /v1/api-keys", "GET /v1/keyring", "GET /v1/status", "POST /v1/join-tokens",
	} {
		require.Equal(t, http.StatusUnauthorized, c.statusFor(id, route), route)
	}
	require.Equal(t, http.StatusForbidden, c.statusFor(id, "POST /v1/peer-health"))
	require.Equal(t, http.StatusForbidden, c.statusFor(id, "POST /v1/peer-sync"))
	require.Equal(t, http.StatusForbidden, c.statusFor(id, "POST /v1/peer-doubt/v1"))

	// Its folder holds one secret, which is none of the keys that sign verdicts.
	require.Len(t, state.Secrets, 1)
	require.Nil(t, state.Seed)
	public, err := state.PublicKey()
	require.NoError(t, err)
	for _, key := range decoded[api.Keyring](c, "keys", "list").Keys {
		require.NotEqual(t, public, key.Public)
	}

	coordinator, known := c.credentialsOf("c1")
	readCatalog := func(as *identity.Identity, wait time.Duration) error {
		direct := ledger.NewClient(as, []string{known.Cluster.Replicas["l1"]})
		defer direct.Close()
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		_, err := direct.Changes(ctx, 0, 0)
		return err
	}
	require.NoError(t, readCatalog(coordinator, patience))
	require.Error(t, readCatalog(id, time.Second))
}

func TestRevokingAVerifier(t *testing.T) {
	simtest.Test(t, testRevokingAVerifier)
}

func testRevokingAVerifier(t *testing.T) {
	c := start(t, 1, 1, 5)
	id, _ := c.credentialsOf("v1")
	var rested *api.Verdict
	for rested == nil {
		if _, verdict := c.confirm(); partOfV1(verdict).Counted {
			rested = verdict
		}
	}
	inFlight, err := c.measure(t.Context())
	require.NoError(t, err)

	c.must("verifiers", "revoke", "v1")
	require.True(t, c.checkInFails(id))
	late, err := c.shared.Load().Submit(t.Context(), inFlight)
	require.NoError(t, err)
	require.False(t, partOfV1(late).Counted)
	_, after := c.confirm()
	require.Zero(t, partOfV1(after))

	// Without two of the five, too few are left.
	c.must("verifiers", "revoke", "v2")
	listed := map[string]recall.Verdict{}
	for line := range strings.Lines(c.must("verifiers", "verdicts", "v1", "--json")) {
		var v recall.Verdict
		require.NoError(t, json.Unmarshal([]byte(line), &v))
		listed[v.Challenge] = v
	}
	assert.Equal(t, api.Confirmed, listed[rested.Challenge].Outcome)
	assert.Equal(t, api.Inconclusive, listed[rested.Challenge].Without)
	assert.NotContains(t, listed, late.Challenge)
	assert.NotContains(t, listed, after.Challenge)
	c.refused(1, "no verifier", "verifiers", "verdicts", "v9")
	c.must("verify", c.export(), "--key", c.AuditKey, "--kept", c.file(rested.Token))
}

// partOfV1 returns the measurement by v1, or the zero value if it was not picked.
func partOfV1(verdict *api.Verdict) api.Measurement {
	for _, m := range verdict.Evidence.Measurements {
		if m.Verifier == "v1" {
			return m
		}
	}
	return api.Measurement{}
}
