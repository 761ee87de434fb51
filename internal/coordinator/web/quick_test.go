package web

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/quickjson"
)

var usualCalls = []string{
	`{"region":"US-CO","subject":"ann","subject_key":"ed25519:x","hint":{"lat":39.7,"lon":-105},"context":"wager 7","expect_address":"192.0.2.1"}`,
	`{ "subject": "ann", "regions": ["a", "b"], "near_km": 0.5, "fresh_seconds": 30, "expect_address": ["::1"], "prepared": [],
	"device": {"position": {"lon": 0, "lat": -0.0}, "accuracy_km": 1, "measured_at": "0001-01-01T00:00:01Z", "flags": ["x"]}, "policy": {"min_verifiers": 5, "two_anchors": false, "waive": ["anchor"]} }`,
	`{"trigger":"login","after":{"token":"t","reports":["AQID","","BA=="]}}`,
	`{"token":"t","reports":["AQID","BAU="],"with_evidence":true}`,
}

// readsAsTheLibrary reports whether the generated reader took the body.
func readsAsTheLibrary[T any](t *testing.T, body string) bool {
	t.Helper()
	var quick, want T
	took := quickjson.Read([]byte(body), &quick)
	if took {
		require.NoError(t, Unmarshal([]byte(body), &want), body)
	}
	require.Equal(t, want, quick, body)
	return took
}

func TestTheGeneratedReaderTakesUsualCallsAndNoEditThatTheLibraryReadsOtherwise(t *testing.T) {
	pieces := []string{"", " ", ",", ":", `"`, `\`, "{", "}", "[", "]", "0", "-", ".", "e1", "=", "A", "\n", "\x00", "é", "\xff", "null", `"token":"",`, `"lat":1,`}
	for _, call := range usualCalls {
		require.True(t, readsAsTheLibrary[api.Ask](t, call) || readsAsTheLibrary[api.Submission](t, call), call)
		for at := range len(call) + 1 {
			for _, cut := range []int{0, 1, 5, len(`"lat":39.7,`)} {
				for _, piece := range pieces {
					edited := call[:at] + piece + call[min(at+cut, len(call)):]
					readsAsTheLibrary[api.Ask](t, edited)
					readsAsTheLibrary[api.Submission](t, edited)
				}
			}
		}
	}
}

func FuzzTheGeneratedReader(f *testing.F) {
	for _, call := range usualCalls {
		f.Add(call)
	}
	f.Fuzz(func(t *testing.T, body string) {
		readsAsTheLibrary[api.Ask](t, body)
		readsAsTheLibrary[api.Submission](t, body)
	})
}
