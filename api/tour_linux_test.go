package api_test

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/pb33f/libopenapi-validator/schema_validation"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/nacl/box"

	"regioncheck/api"
	"regioncheck/internal/agent"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

// none stands for an answer that the test does not look into.
type none = any

func (s *server) claimsFit(t *testing.T, schema, token string) {
	t.Helper()
	payload, err := base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])
	require.NoError(t, err)
	_, faults := schema_validation.NewSchemaValidator().ValidateSchemaBytes(s.model.Components.Schemas.GetOrZero(schema).Schema(), payload)
	assert.Empty(t, faults, "%s", payload)
}

// besideTheBorder makes a check that has every optional claim.
func (s *server) besideTheBorder(t *testing.T, previous string) {
	t.Helper()
	key := s.tenantKey
	ok[none](t, s, key, "PUT /v1/regions/US-CO/recheck", api.Recheck{SpeedKmh: 105, MaxSeconds: 200})
	s.upload(t, "PUT /v1/regions/US-CO/zones?name_by=name", "application/geo+json", recordtest.ZonesFile)
	ok[none](t, s, key, "GET /v1/regions/US-CO/zones", nil)
	ok[none](t, s, key, "GET /v1/regions/US-CO", nil)
	issued := ok[api.Challenge](t, s, key, "POST /v1/challenges", api.Ask{
		Regions: []string{"US-CO"}, Subject: "alice", SubjectKey: exampleKey, NearKm: new(100.0), Previous: previous, Trigger: api.TriggerTimer, ZonesByDevice: true,
		Device: &api.DevicePosition{Position: api.Point(recordtest.Stadium), AccuracyKm: 1, MeasuredAt: time.Now(), Flags: []api.DeviceFlag{api.FlagMocked}},
	})
	s.claimsFit(t, "Claims", ok[api.Verdict](t, s, "", "POST /v1/verdicts", api.Submission{Token: issued.Token}).Token)
	ok[none](t, s, key, "DELETE /v1/regions/US-CO/zones", nil)
	ok[none](t, s, key, "DELETE /v1/regions/US-CO/recheck", nil)
}

func (s *server) checks(t *testing.T) {
	key := s.tenantKey
	ask := api.Ask{
		Region: "US-CO", Subject: "alice", SubjectKey: exampleKey, Hint: (*api.Point)(&labtest.Denver),
		ExpectAddress: api.Addresses{"192.0.2.1"}, Context: "wager-1", Policy: api.Policy{MinVerifiers: 5, Anchor: true},
	}
	unmeasured := api.Submission{Token: ok[api.Challenge](t, s, key, "POST /v1/challenges", ask).Token}
	s.withoutEachRequired(t, key, "POST /v1/challenges", api.Ask{
		Region: "US-CO", Subject: "alice", SubjectKey: exampleKey, NearKm: new(100.0), Device: &api.DevicePosition{Position: *ask.Hint, AccuracyKm: 1},
	})
	s.withoutEachRequired(t, key, "POST /v1/challenges", api.Ask{Region: "US-CO", Subject: "alice", SubjectKey: exampleKey, After: &api.FirstLook{Token: unmeasured.Token}})
	ok[none](t, s, key, "POST /v1/preparations", api.PreparationRequest{Region: ask.Region, Hint: ask.Hint})
	ok[none](t, s, key, "POST /v1/preparations/batch", []api.PreparationRequest{{Region: ask.Region}, {Region: "US-ZZ"}})
	ok[none](t, s, key, "POST /v1/challenges/batch", []api.Ask{ask, {Region: "US-ZZ", Subject: "bob", SubjectKey: exampleKey}})

	var verdict api.Verdict
	for _, submission := range []api.Submission{unmeasured, s.Check(labtest.Cheyenne).Submission, s.Check(labtest.Denver).Submission} {
		submission.WithEvidence = true
		verdict = ok[api.Verdict](t, s, "", "POST /v1/verdicts", submission)
		s.claimsFit(t, "Claims", verdict.Token)
	}
	ok[none](t, s, "", "POST /v1/verdicts/batch", []api.Submission{unmeasured, {Token: "forged"}})
	s.claimsFit(t, "HeadClaims", ok[api.Head](t, s, key, "GET /v1/audit/head", nil).Token)
	for _, path := range []string{
		"/v1/keys", "/.well-known/jwks.json", "/v1/verdicts/" + verdict.Challenge, "/v1/audit/records", "/v1/audit?after=9",
		"/v1/audit?after=0&limit=5&subject=alice&from=2020-01-01T00:00:00Z&to=2999-01-01T00:00:00Z&wait_ms=1",
		"/v1/audit/records?region=US-CO", "/v1/audit/checkpoint", "/v1/audit/frontier?seq=3", "/v1/audit/inclusions?size=3&seq=1&seq=3", "/v1/audit/consistency?old=1&size=3",
		"/v1/audit/checkpoint?up_to=2", "/v1/audit/listings/" + verdict.Evidence.Measurements[0].Listing,
	} {
		ok[none](t, s, key, "GET "+path, nil)
	}
	begun := ok[api.ExtractPage](t, s, key, "GET /v1/audit/extract?up_to=3&subject=alice&from=2020-01-01T00:00:00Z", nil)
	s.claimsFit(t, "ManifestClaims", ok[api.ExtractPage](t, s, key, "GET /v1/audit/extract/next?limit=9&manifest="+begun.Manifest, nil).Manifest)
	s.besideTheBorder(t, ok[api.Verdict](t, s, "", "POST /v1/verdicts", unmeasured).Token)
	eraser := ok[api.APIKey](t, s, s.AdminKey, "POST /v1/api-keys", api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeErase, api.ScopeHold, api.ScopeFeed}})
	fed := ok[api.FeedPage](t, s, eraser.Secret, "GET /v1/feed?limit=1", nil)
	ok[none](t, s, eraser.Secret, "GET /v1/feed/verdicts/"+verdict.Challenge, nil)
	hold := ok[api.Hold](t, s, eraser.Secret, "POST /v1/audit/holds", api.NewHold{Subject: "alice", Label: "case 1"})
	ok[none](t, s, eraser.Secret, "GET /v1/audit/holds", nil)
	ok[none](t, s, eraser.Secret, "DELETE /v1/audit/holds/"+hold.ID, nil)
	ok[none](t, s, eraser.Secret, "PUT /v1/audit/least-age", api.LeastAge{})
	erasure := ok[api.Erasure](t, s, eraser.Secret, "POST /v1/audit/erasures", api.NewErasure{Subject: "alice"})
	ok[none](t, s, eraser.Secret, "GET /v1/audit/erasures/"+erasure.ID, nil)
	ok[none](t, s, eraser.Secret, "GET /v1/feed?wait_ms=1&cursor="+fed.Cursor, nil)
	s.claimsFit(t, "RedactionClaims", ok[api.Verdict](t, s, "", "POST /v1/verdicts", unmeasured).Redacted.Token)
	ok[none](t, s, key, "GET /v1/audit/records", nil)
	assert.Equal(t, api.OpenAPI, string(s.send(t, s.request(t, "", "GET /v1/openapi.yaml", nil)).body))
}

func (s *server) upload(t *testing.T, route, mediaType, file string) {
	t.Helper()
	request := s.request(t, s.tenantKey, route, file)
	request.Header.Set("Content-Type", mediaType)
	got := s.send(t, request)
	require.Equal(t, http.StatusOK, got.status, "%s", got.body)
}

func (s *server) regions(t *testing.T) {
	s.upload(t, "PUT /v1/regions/mine?centre=39,-105", "application/geo+json", square)
	s.upload(t, "PUT /v1/regions/mine?centre=39.1,-105", "application/geo+json", square)
	withdrawn := ok[api.Region](t, s, s.tenantKey, "GET /v1/regions/mine", nil).Versions[1].Hash
	ok[none](t, s, s.tenantKey, "DELETE /v1/regions/mine/versions/"+withdrawn, nil)
	hash := ok[api.Region](t, s, s.tenantKey, "GET /v1/regions/mine", nil).Versions[0].Hash
	for _, path := range []string{"/v1/regions", "/v1/shapes/" + hash, "/v1/audit/regions/" + hash, "/v1/listings", "/v1/in-service"} {
		ok[none](t, s, s.tenantKey, "GET "+path, nil)
	}

	ok[none](t, s, s.AdminKey, "PUT /v1/tenants/stranger", map[string]any{})
	stranger := ok[api.APIKey](t, s, s.AdminKey, "POST /v1/api-keys", api.NewAPIKey{Tenant: "stranger", Scopes: []api.Scope{api.ScopeAudit}})
	for _, path := range []string{"/v1/shapes/", "/v1/audit/regions/"} {
		s.refused(t, s.request(t, stranger.Secret, "GET "+path+hash, nil), api.CodeNotFound, "no version of a region")
		ok[none](t, s, s.tenantKey, "GET "+path+withdrawn, nil)
	}
}

func (s *server) fleet(t *testing.T) {
	key, signer := s.tenantKey, recordtest.NewSigner(t)
	place := api.Placement{Region: "US-CO", Site: "den", Position: api.Point(labtest.Denver)}
	ok[none](t, s, key, "POST /v1/fleet/servers", []api.Server{{Name: "a", Placement: place, Key: exampleKey}})
	s.upload(t, "POST /v1/fleet/csv", "text/csv", "name,region,site,lat,lon,rack\nb,US-CO,den,39.7,-105,7\n")
	ok[none](t, s, key, "PATCH /v1/fleet/servers/b", api.ServerChange{IntervalSeconds: 60})
	s.refused(t, s.request(t, key, "PATCH /v1/fleet/servers/b", api.ServerChange{Key: exampleKey}), api.CodeConflict, "same key")
	token := ok[api.FleetToken](t, s, key, "POST /v1/fleet/tokens", api.NewFleetToken{Placement: &place, Uses: 2})
	ok[none](t, s, "", "POST /v1/agent/join", api.FleetJoin{Token: token.Secret, Tenant: sandbox.Tenant, Name: "c", Key: signer.Public().String()})

	replyKey, _, err := box.GenerateKey(rand.Reader)
	require.NoError(t, err)
	askAt := func(nowMs int64) *api.AgentAsk {
		ask := &api.AgentAsk{Tenant: sandbox.Tenant, Name: "c", NowMs: nowMs, ReplyKey: replyKey[:]}
		signature := signer.Sign(agent.Signed(ask))
		ask.Signature = signature[:]
		return ask
	}
	ok[none](t, s, "", "POST /v1/agent/challenges", askAt(ok[api.ServiceTime](t, s, "", "GET /v1/agent/time", nil).NowMs))
	s.refused(t, s.request(t, "", "POST /v1/agent/challenges", askAt(1)), api.CodeUnavailable, "now_ms")

	from := url.QueryEscape(time.Now().Add(-time.Hour).Format(time.RFC3339))
	days := time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly) + "T00:00:00Z"
	for _, path := range []string{"changes", "status?limit=1", "tokens", "status", "status?site=den&state=silent&flagged=true", "report?from=" + from, "statement?from=" + days, "metrics"} {
		ok[none](t, s, key, "GET /v1/fleet/"+path, nil)
	}
	ok[none](t, s, key, "DELETE /v1/fleet/tokens/"+token.ID, nil)
	ok[none](t, s, key, "POST /v1/fleet/removals", []string{"a", "b"})
	ok[none](t, s, key, "GET /v1/audit/changes?after=1", nil)
	ok[none](t, s, key, "GET /v1/audit/shared-changes", nil)
	ok[none](t, s, key, "GET /v1/usage?from=2020-01-01", nil)
	ok[none](t, s, key, "GET /v1/audit/set-aside?cursor=", nil)
}

func (s *server) tenantsAndKeys(t *testing.T) {
	key := s.AdminKey
	ok[none](t, s, key, "PUT /v1/tenants/slow", api.TenantSettings{FreshSeconds: 60, SubjectRate: 0.001, RetentionDays: new(uint32(30))})
	slow := ok[api.APIKey](t, s, key, "POST /v1/api-keys", api.NewAPIKey{Tenant: "slow", Scopes: []api.Scope{api.ScopeCheck}, Label: "x"})
	for range 3 { // the least burst
		ok[none](t, s, slow.Secret, "POST /v1/challenges", askWith(""))
	}
	s.refused(t, s.request(t, slow.Secret, "POST /v1/challenges", askWith("")), api.CodeSubjectLimit, "")
	ok[none](t, s, key, "DELETE /v1/api-keys/"+slow.ID, nil)
	ok[none](t, s, key, "GET /v1/api-keys", nil)
	ok[none](t, s, key, "GET /v1/tenants", nil)

	ring := ok[api.Keyring](t, s, key, "GET /v1/keyring", nil)
	ok[none](t, s, key, "PUT /v1/keyring/endorsements", api.Endorsements{AuditKey: ring.AuditKey})
	recovery := keyring.NewRecoverySecret()
	public, err := recovery.Public()
	require.NoError(t, err)
	s.refused(t, s.request(t, key, "PUT /v1/keyring/recovery", api.RecoveryKey{Reader: public.Reader, ProofHash: []byte("short")}), api.CodeBadRequest, "SHA-256")
	ok[none](t, s, key, "PUT /v1/keyring/recovery", public)
	ok[none](t, s, "", "POST /v1/api-keys/recover", recovery.Proof())
	activate := "POST /v1/keyring/" + ok[api.Key](t, s, key, "POST /v1/keyring?kind=sealing", nil).ID + "/activate"
	ok[none](t, s, key, activate+"?force=true", nil)
	ok[none](t, s, key, "POST /v1/keyring/"+ok[api.Key](t, s, key, "POST /v1/keyring?kind=signing", nil).ID+"/revoke", nil)
}

func (s *server) nodes(t *testing.T) {
	key := s.AdminKey
	ok[none](t, s, key, "POST /v1/join-tokens", api.Invitation{Node: api.NodeSpec{
		Name: "cos-1", Role: "verifier", Address: "127.0.0.9:7400", Metro: "cos", Position: api.Point{Lat: 38.8, Lon: -104.8}, ErrorKm: 1,
	}})
	ok[none](t, s, key, "GET /v1/join-tokens", nil)
	ok[none](t, s, key, "DELETE /v1/join-tokens/cos-1", nil)
	ok[none](t, s, "", "GET /v1/ready", nil)
	assert.Equal(t, s.URLs, ok[api.Coordinators](t, s, s.tenantKey, "GET /v1/coordinators", nil).URLs)
	spec := ok[[]api.Node](t, s, key, "GET /v1/nodes", nil)[0].NodeSpec
	ok[none](t, s, key, "PUT /v1/nodes/"+spec.Name, spec)
	ok[none](t, s, key, "POST /v1/impact", api.Proposal{Stop: []string{"den-1"}, Run: []api.NodeSpec{spec}})
	s.refused(t, s.request(t, key, "POST /v1/drain?node=abq-*", nil), api.CodeConflict, "surrounded")
	s.refused(t, s.request(t, key, "POST /v1/nodes/den-1/resurvey", nil), api.CodeConflict, "not set aside")
	for _, route := range []string{
		"GET /v1/status", "GET /v1/nodes", "GET /v1/impact?node=abq-1&node=den-1", "POST /v1/drain?node=abq-1&force=true",
		"POST /v1/upgrade/finish",
		"POST /v1/undrain?node=abq-1", "POST /v1/nodes/den-1/rotate?force=true", "POST /v1/nodes/cpr-1/revoke", "DELETE /v1/nodes/slc-1?force=true",
	} {
		ok[none](t, s, key, route, nil)
	}
}
