package quickjson

import (
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

var usualAnswers = []string{
	`{"challenge":"c","token":"t","subject_key":"k","expires_at":"2027-01-10T08:00:52.721Z","expect_address":["192.0.2.0/24"],
	"verifiers":[{"id":"a","udp":"b:1","pass":"AQID","expect_us":10,"bound_us":-9223372036854775808,"spare":true,"probes":3},{}]}`,
	`{"seq":18446744073709551615,"outcome":"CONFIRMED","within":{"centre":{"lat":39.7,"lon":-105},"radius_km":10.5},"addresses":[],"life_seconds":0,
	"saved_at":"2027-01-10T18:00:52Z","evidence":{"measurements":[{"verifier":"a","counted":true,"rtt_us":367,"report":"BA=="}],"record":""}}`,
}

// readsAsTheLibrary reports whether the generated reader took the body.
func readsAsTheLibrary[T any](t *testing.T, body string) bool {
	t.Helper()
	var quick, want T
	took := Read([]byte(body), &quick)
	if took {
		require.NoError(t, json.Unmarshal([]byte(body), &want), body)
		require.Equal(t, want, quick, body)
	} else if !reflect.ValueOf(quick).IsZero() {
		t.Fatal("it left a part of", body)
	}
	return took
}

func TestItTakesUsualAnswersAndNoEditThatTheLibraryReadsOtherwise(t *testing.T) {
	pieces := []string{"", " ", ",", ":", `"`, `\`, "}", "]", "0", "9", "-", ".", "e1", "=", "Z", "+24:00", "\n", "é", "null", `"seq":1,`}
	for _, answer := range usualAnswers {
		require.True(t, readsAsTheLibrary[api.Challenge](t, answer) || readsAsTheLibrary[api.Verdict](t, answer), answer)
		for at := range len(answer) + 1 {
			for _, cut := range []int{0, 1, len(`"lat":39.7,`)} {
				for _, piece := range pieces {
					edited := answer[:at] + piece + answer[min(at+cut, len(answer)):]
					readsAsTheLibrary[api.Challenge](t, edited)
					readsAsTheLibrary[api.Verdict](t, edited)
				}
			}
		}
	}
}

func FuzzAnswers(f *testing.F) {
	for _, answer := range usualAnswers {
		f.Add(answer)
	}
	f.Fuzz(func(t *testing.T, body string) {
		readsAsTheLibrary[api.Challenge](t, body)
		readsAsTheLibrary[api.Verdict](t, body)
	})
}
