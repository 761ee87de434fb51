package load

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
)

// drawn has something in every field, so one that is added and not encoded fails its test.
func drawn[T any]() T {
	value, _ := quick.Value(reflect.TypeFor[T](), rand.New(rand.NewSource(1)))
	return value.Interface().(T)
}

func TestAJobAndWhatItEarnedArriveWhole(t *testing.T) {
	cheater := drawn[cheat.Cheater]()
	cheater.Stolen = [][]byte{{1}, {2, 3}}
	for _, sent := range []job{{Path: new(drawn[link.Path]())}, {Cheater: &cheater}} {
		sent.Key, sent.Seed, sent.Reads = keys.P256("ann"), 1<<63, Reads{[]time.Duration{1, 2}, []time.Duration{3}}
		got, err := readJob(sent.appendTo(nil))
		require.NoError(t, err)
		require.Equal(t, sent, got)
	}

	fleet, entry := link.NewFleet([]link.Verifier{{ID: "a"}, {ID: "b"}}), drawn[history.Link]()
	entry.Verifier = "b"
	sent := measured{
		Submissions: []api.Submission{{Token: "token", Reports: [][]byte{{1}, {2, 3}}}, {}}, Links: []history.Link{entry},
		Copies: []geo.Point{{Lat: 1, Lon: 2}}, FlightMs: 1, QueuedMs: 2, VerifierMs: 3, ProverMs: 4, Took: 5,
	}
	got, err := readMeasured(sent.appendTo(nil, fleet), fleet)
	require.NoError(t, err)
	require.Equal(t, sent, got)
}
