package api_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	v3 "github.com/pb33f/libopenapi/datamodel/high/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
)

const (
	exampleKey = "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"
	square     = `{"type":"Polygon","coordinates":[[[-108,38],[-103,38],[-103,40],[-108,40],[-108,38]]]}`
)

func askWith(members string) string {
	return `{"region":"US-CO","subject":"alice","subject_key":"` + exampleKey + `"` + members + `}`
}

func (s *server) badBodies(t *testing.T) {
	token := ok[api.Challenge](t, s, s.tenantKey, "POST /v1/challenges", askWith(`,"context":"null"`)).Token
	for route, details := range map[string]map[string]string{
		"POST /v1/challenges": {
			"":                                     "the body is empty",
			"null":                                 "the body is null",
			"[]":                                   "the body must be an object",
			"{}":                                   "region is missing",
			"region=US-CO":                         "the body is not JSON",
			askWith(","):                           "the body is not JSON",
			askWith("") + askWith(""):              "the body is not JSON",
			askWith(`,"context":"` + "\xe9" + `"`): "invalid UTF-8",
			"\xef\xbb\xbf" + askWith(""):           "byte order mark",
			"\xff\xfe{\x00}\x00":                   "UTF-16",
			askWith(`,"subject":"bob"`):            "subject is given more than once",
			askWith(`,"Context":"x"`):              "Context is not a known member",
			askWith(`,"context":7`):                "context must be a string",
			askWith(`,"expect_address":null`):      "expect_address is null",
			askWith(`,"policy":{"anchor":null}`):   "policy.anchor is null",
			askWith(`,"policy":{"anchor":"true"}`): "policy.anchor must be true or false",
			askWith(`,"policy":{"min_verifiers":4.5}`): "policy.min_verifiers must be a whole number",
			askWith(`,"hint":{"lat":39}`):              "hint.lon is missing",
			askWith(`,"hint":{}`):                      "hint.lat is missing",
			askWith(`,"hint":{"lat":39,"lng":-105}`):   "hint.lng is not a known member",
			askWith(`,"hint":{"lat":"39","lon":-105}`): "hint.lat must be a number",
			askWith(`,"hint":{"lat":1e999,"lon":0}`):   "hint.lat must be a number",
			askWith(`,"hint":[39,-105]`):               "hint must be an object",
			askWith(`,"data":""`):                      "data is empty",
			askWith(`,"reference":""`):                 "reference is empty",
			strings.Repeat("[", 15_000):                "the body",
		},
		"POST /v1/verdicts": {
			`{"token":"` + token + `","reports":null}`:    "reports is null",
			`{"token":"` + token + `","reports":"AQ=="}`:  "reports must be an array",
			`{"token":"` + token + `","reports":["A-_"]}`: "reports.0 must be a string of standard, padded base64",
			`{"token":"` + token + `","report":[]}`:       "report is not a known member",
		},
		"POST /v1/verdicts/batch": {
			`{"token":"` + token + `"}`:     "must be an array",
			`[{"token":"` + token + `"}`:    "the body is not JSON",
			`[{"token":"` + token + `"},]`:  "the body is not JSON",
			`[{"token":"` + token + `"}][]`: "goes on after",
		},
		"POST /v1/fleet/servers": {
			`[{"name":"a","region":"US-CO","site":"x","position":{"lat":39}}]`: "0.position.lon is missing",
			`[{"name":"a","data":""}]`: "0.data is empty",
			`[{"name":"a","key":""}]`:  "0.key is empty",
		},
		"PATCH /v1/fleet/servers/a":               {`{"data":""}`: "data is empty", `{"key":""}`: "key is empty", `{"region":""}`: "region is empty", `{"site":""}`: "site is empty"},
		"PUT /v1/regions/mine?were=NAME=Colorado": {square: "the parameters are where, ignore_member, layer, centre"},
	} {
		for body, detail := range details {
			s.refused(t, s.request(t, s.tenantKey, route, body), api.CodeBadRequest, detail)
		}
	}
	s.refused(t, s.request(t, s.tenantKey, "POST /v1/challenges", `{"region":"US-CO","subject":"a"}`), api.CodeBadKey, "missing")
	s.refused(t, s.request(t, s.tenantKey, "PUT /v1/regions/mine", "{}"), api.CodeBadRegion, "")
	for _, route := range []string{"PUT /v1/regions/mine", "PUT /v1/regions/US-CO/zones"} {
		const file = `{"type":"FeatureCollection","a":1,"b":2,"c":3,"features":[]}`
		s.refused(t, s.request(t, s.tenantKey, route+"?ignore_member=a&ignore_member=c", file), api.CodeBadRegion, `has the member "b", which`)
	}
	s.refused(t, s.request(t, "", "POST /v1/verdicts", `{"token":"x"}`), api.CodeBadToken, "")
	s.refused(t, s.request(t, "", "POST /v1/verdicts", `{"token":"`+token+`","reports":["AQ=="]}`), api.CodeBadReport, "reports[0]")
	s.refused(t, s.request(t, "", "POST /v1/verdicts/batch", "["+strings.Repeat("0,", 100_000)+"0]"), api.CodeTooLarge, "64 items")
	later := s.refused(t, s.request(t, s.tenantKey, "POST /v1/challenges", askWith(`,"policy":{"min_verifiers":8}`)), api.CodeNoCoverage, "")
	assert.NotEmpty(t, later.header.Get("Retry-After"))

	// A bad item costs the others nothing.
	var results []api.Result[api.Challenge]
	batch := "[" + askWith(`,"subject":"bob"`) + ", null, " + askWith("") + "]"
	require.NoError(t, s.As(s.tenantKey).Do(t.Context(), http.MethodPost, "/v1/challenges/batch", []byte(batch), &results))
	assert.Contains(t, results[0].Problem.Detail, "more than once")
	assert.Contains(t, results[1].Problem.Detail, "null")
	assert.NotNil(t, results[2].OK)
}

func (s *server) badAddressing(t *testing.T) {
	with := func(name, value string) *http.Request {
		request := s.request(t, s.tenantKey, "POST /v1/challenges", askWith(""))
		request.Header.Set(name, value)
		return request
	}
	s.refused(t, with("Content-Type", "application/x-www-form-urlencoded"), api.CodeWrongMediaType, "application/json")
	s.refused(t, with("Content-Encoding", "gzip"), api.CodeWrongMediaType, "uncompressed")
	s.refused(t, with("Authorization", s.tenantKey), api.CodeUnauthorized, "Bearer")
	s.refused(t, with("Authorization", "Bearer "+s.AdminKey), api.CodeBadRequest, api.TenantHeader)
	forNobody := s.request(t, s.AdminKey, "PUT /v1/regions/mine", square)
	forNobody.Header.Set(api.TenantHeader, "")
	s.refused(t, forNobody, api.CodeBadRequest, "is empty")
	s.refused(t, with(api.TenantHeader, "other"), api.CodeForbidden, "another tenant")
	assert.Equal(t, http.StatusOK, s.send(t, with("Content-Type", "application/json; charset=UTF-8")).status)

	s.refused(t, s.request(t, s.tenantKey, "POST /v1/challenges/", askWith("")), api.CodeNotFound, "ends with a slash")
	s.refused(t, s.request(t, s.tenantKey, "POST //v1/challenges", askWith("")), api.CodeNotFound, "doubled slash")
	s.refused(t, s.request(t, s.tenantKey, "GET /challenges", nil), api.CodeNotFound, "/v1/openapi.yaml")
	s.refused(t, s.request(t, s.tenantKey, "GET /v1/verdicts/7", nil), api.CodeBadRequest, "not a challenge's id")
	s.refused(t, s.request(t, s.tenantKey, "GET /v1/audit?limit=ten", nil), api.CodeBadRequest, "from 1 to 1000")
	for _, route := range []string{
		"GET /v1/usage?from=2027-01-01&from=2027-01-02", "POST /v1/undrain?node=a&node=b&only_leases=true&only_leases=false",
		"POST /v1/undrain?node=a&force=false&force=true",
	} {
		s.refused(t, s.request(t, s.AdminKey, route, nil), api.CodeBadRequest, "may be given only once")
	}
	s.refused(t, s.request(t, s.AdminKey, "GET /v1/usage?from=%zz", nil), api.CodeBadRequest, "the query is malformed")
	s.refused(t, s.request(t, s.tenantKey, "GET /v1/regions/US-ZZ", nil), api.CodeUnknownRegion, "US-ZZ")
	got := s.refused(t, s.request(t, s.tenantKey, "GET /v1/challenges", nil), api.CodeMethodNotAllowed, "takes POST")
	assert.Equal(t, "POST", got.header.Get("Allow"))
	for route, status := range map[string]int{"HEAD /v1/keys": 200, "HEAD /v1/audit": 401, "HEAD /v1/challenges": 405} {
		assert.Equal(t, status, s.send(t, s.request(t, "", route, nil)).status, route)
	}
}

func (s *server) guards(t *testing.T) {
	monitor := ok[api.APIKey](t, s, s.AdminKey, "POST /v1/api-keys", api.NewAPIKey{Scopes: []api.Scope{api.ScopeMonitor}}).Secret
	s.eachOperation(func(route string, operation *v3.Operation) {
		route = strings.NewReplacer("{", "", "}", "").Replace(route)
		for _, security := range operation.Security {
			s.refused(t, s.request(t, "", route, nil), api.CodeUnauthorized, "")
			if scopes := security.Requirements.GetOrZero("apiKey"); len(scopes) > 0 {
				lacking := monitor
				if scopes[0] == string(api.ScopeMonitor) {
					lacking = s.tenantKey
				}
				s.refused(t, s.request(t, lacking, route, nil), api.CodeForbidden, scopes[0])
			}
		}
		if operation.RequestBody == nil || operation.OperationId == "checkIn" {
			return
		}
		limit := operation.RequestBody.Extensions.GetOrZero("x-max-bytes").Value
		size, err := strconv.Atoi(limit)
		require.NoError(t, err)
		// As curl does, this waits to be told to send a large body.
		request := s.request(t, s.AdminKey, route, strings.Repeat(" ", size+1))
		request.Header.Set(api.TenantHeader, sandbox.Tenant)
		request.Header.Set("Expect", "100-continue")
		s.refused(t, request, api.CodeTooLarge, " "+limit+" bytes")
	})

	unannounced := s.request(t, "", "POST /v1/verdicts", strings.Repeat(" ", 2*api.MaxCheckBytes))
	unannounced.ContentLength = -1
	s.refused(t, unannounced, api.CodeTooLarge, "")
}

func (s *server) slowBody(t *testing.T) {
	rest, never := io.Pipe()
	defer never.Close()
	request := s.request(t, "", "POST /v1/verdicts", "")
	request.Body, request.ContentLength = io.NopCloser(io.MultiReader(strings.NewReader(`{"token":`), rest)), -1
	s.refused(t, request, api.CodeSlowBody, "only 9 bytes")
}
