package api_test

import (
	"net/http"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

// stream spells out the words of docs/stream.md, so that a change to them fails here.
func (s *server) stream(t *testing.T) {
	s.refused(t, s.request(t, s.tenantKey, "GET /v1/stream", nil), api.CodeBadRequest, "WebSocket")
	conn, _, err := websocket.Dial(t.Context(), s.URLs[0]+"/v1/stream", &websocket.DialOptions{ //nolint:bodyclose // Dial does.
		HTTPClient: &http.Client{Transport: s.transport}, HTTPHeader: http.Header{"Authorization": {"Bearer " + s.tenantKey}},
		Subprotocols: []string{"regioncheck.v1"},
	})
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	const key = "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"
	for call, want := range map[string]string{
		`ping 1 {}`: `^ok 1 \{\}\n$`,
		`ask 2 {"region":"US-CO","subject":"grace","subject_key":"` + key + `"}`: `^ok 2 \{"challenge":.*\}\n$`,
		`ask 3 {"region":"US-XX","subject":"grace","subject_key":"` + key + `"}`: `^problem 3 .*"unknown_region"`,
		`prepare 4 {"region":"US-CO"}`:                                           `^ok 4 \{"verifiers":`,
		`submit 5 {"token":"bad","reports":[]}`:                                  `^problem 5 .*"bad_token"`,
		`submit 6 {"token":`:                                                     `^problem 6 .*"bad_request"`,
	} {
		require.NoError(t, conn.Write(t.Context(), websocket.MessageText, []byte(call+"\n")))
		_, answer, err := conn.Read(t.Context())
		require.NoError(t, err)
		require.Regexp(t, want, string(answer))
	}
	s.served["openStream"] = true
}
