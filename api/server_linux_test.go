package api_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	validator "github.com/pb33f/libopenapi-validator"
	"github.com/pb33f/libopenapi-validator/paths"
	v3 "github.com/pb33f/libopenapi/datamodel/high/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

// server is a real cluster, all of whose answers are held to the description.
type server struct {
	*labtest.Lab
	model     *v3.Document
	checker   validator.Validator
	transport *http.Transport
	tenantKey string
	// served holds the operations that have answered 200.
	served map[string]bool
	// omitted holds the required members that a request has been sent without.
	omitted map[string]bool
}

func TestTheServerKeepsToTheDescription(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{})
	s := &server{Lab: lab, tenantKey: lab.APIKeys[sandbox.Tenant], served: map[string]bool{}, omitted: map[string]bool{}}
	s.transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: lab.Roots(), MinVersion: tls.VersionTLS13}, ExpectContinueTimeout: time.Minute}
	defer s.transport.CloseIdleConnections()
	s.model, s.checker = describe(t)

	t.Run("mistakes in a body", s.badBodies)
	t.Run("mistakes in a path, method or header", s.badAddressing)
	t.Run("every operation needs its key, and keeps to its size", s.guards)
	t.Run("a slow body", s.slowBody)
	t.Run("nothing was saved", func(t *testing.T) {
		assert.Zero(t, ok[api.Head](t, s, s.tenantKey, "GET /v1/audit/head", nil).Seq)
		assert.Len(t, ok[[]api.Region](t, s, s.tenantKey, "GET /v1/regions", nil), 1)
		assert.Empty(t, ok[api.FleetStatus](t, s, s.tenantKey, "GET /v1/fleet/status", nil).Servers)
	})
	t.Run("checks and audit", s.checks)
	t.Run("the stream", s.stream)
	t.Run("regions", s.regions)
	t.Run("fleet", s.fleet)
	t.Run("tenants and keys", s.tenantsAndKeys)
	t.Run("nodes", s.nodes)
	t.Run("every required member was left out once", s.everyRequiredMemberWasOmitted)
	t.Run("every operation was tried", func(t *testing.T) {
		s.eachOperation(func(route string, operation *v3.Operation) {
			// These need a node's certificate or a verifier that is set aside. Only their refusals are tried.
			if operation.Tags[0] != "nodes" && operation.OperationId != "resurvey" {
				assert.True(t, s.served[operation.OperationId], route)
			}
		})
	})
}

func (s *server) eachOperation(visit func(route string, operation *v3.Operation)) {
	for path, item := range s.model.Paths.PathItems.FromOldest() {
		for method, operation := range item.GetOperations().FromOldest() {
			visit(strings.ToUpper(method)+" "+path, operation)
		}
	}
}

// request makes a request for a route such as "GET /v1/keys". A body that is a string is sent as it is.
func (s *server) request(t *testing.T, key, route string, body any) *http.Request {
	t.Helper()
	text, isText := body.(string)
	if !isText && body != nil {
		encoded, err := json.Marshal(body)
		require.NoError(t, err)
		text = string(encoded)
	}
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, s.URLs[0]+path, strings.NewReader(text))
	require.NoError(t, err)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	return request
}

// reply is an answer, read to its end.
type reply struct {
	status int
	header http.Header
	body   []byte
}

// send validates the answer if the route is described, and the request too if the server took it.
func (s *server) send(t *testing.T, request *http.Request) reply {
	t.Helper()
	response, err := s.transport.RoundTrip(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	response.Body = io.NopCloser(bytes.NewReader(body))

	route := request.Method + " " + request.URL.RequestURI()
	item, unknown, _ := paths.FindPath(request, s.model, nil)
	if len(unknown) == 0 && request.Method != http.MethodHead {
		_, faults := s.checker.ValidateHttpResponse(request, response)
		if response.StatusCode == http.StatusOK {
			s.served[item.GetOperations().GetOrZero(strings.ToLower(request.Method)).OperationId] = true
			request = request.Clone(t.Context())
			request.Body, _ = request.GetBody()
			_, more := s.checker.ValidateHttpRequestSync(request)
			faults = append(faults, more...)
		}
		for _, fault := range faults {
			t.Errorf("%s: %v: %.500s", route, fault, body)
		}
	}
	return reply{response.StatusCode, response.Header, body}
}

// ok returns the answer of a call that must succeed, once any retry-later is over.
func ok[T any](t *testing.T, s *server, key, route string, body any) (answer T) {
	t.Helper()
	s.withoutEachRequired(t, key, route, body)
	got := s.send(t, s.request(t, key, route, body))
	for began := time.Now(); got.status == http.StatusServiceUnavailable && time.Since(began) < 10*time.Second; {
		time.Sleep(100 * time.Millisecond)
		got = s.send(t, s.request(t, key, route, body))
	}
	require.Equal(t, http.StatusOK, got.status, "%s: %s", route, got.body)
	if got.header.Get("Content-Type") == "application/json" {
		require.NoError(t, json.Unmarshal(got.body, &answer, json.RejectUnknownMembers(true)), route)
	}
	return answer
}

// refused checks that the request gets a problem with that code, whose detail has that text.
func (s *server) refused(t *testing.T, request *http.Request, code api.Code, detail string) reply {
	t.Helper()
	got := s.send(t, request)
	what := request.Method + " " + request.URL.RequestURI() + ": " + string(got.body)
	var problem api.Problem
	require.NoError(t, json.Unmarshal(got.body, &problem), what)
	assert.Equal(t, "application/problem+json", got.header.Get("Content-Type"), what)
	assert.Equal(t, got.status, problem.Status, what)
	assert.Equal(t, code, problem.Code, what)
	assert.Contains(t, problem.Detail, detail, what)
	return got
}
