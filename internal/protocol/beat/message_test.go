package beat

import (
	"bytes"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
)

var samples = []Message{
	Beat{Round: 3, Wall: 4, Status: Status{
		Run: math.MaxUint64, PassKey: wire.PassKey{1}, Key: sig.PublicKey{2}, Clock: time.Hour, StalledUntil: time.Minute,
		Busy: 0.25, Exchanges: 7, Refused: 5, Stopping: true, Unstamped: true,
	}},
	Beat{CutUntil: time.Minute},
	Call{Round: 9, Version: version.V1},
	Call{Round: 9, Version: version.V2},
	Call{Round: 9, Version: version.V5, MayRest: true, VoidUntil: time.Hour, Coordinators: []string{"a:1"}},
	Call{Version: version.V1, Notes: [Topics][]byte{1: {7}}},
	Relay{Note: []byte{7}},
	Sync{Serial: 1},
	Receipt{Serial: 1},
	Hearing{For: time.Hour, Unheard: []string{"den-1", "den-2"}},
	Call{Round: 9, Version: version.V1, Coordinators: []string{"a:1", "b:2"}},
	Order{Challenge: wire.ChallengeID{4}, Peer: "den-1", UDP: "127.0.0.1:9", Pass: []byte{1, 2}, Expect: 1, Patience: 2},
	Result{Challenge: wire.ChallengeID{4}, Report: []byte("report")},
}

func frame(tb testing.TB, m Message) []byte {
	tb.Helper()
	var b bytes.Buffer
	require.NoError(tb, Write(&b, m))
	return b.Bytes()
}

func TestMessagesSurviveTheStream(t *testing.T) {
	var stream bytes.Buffer
	for _, m := range samples {
		stream.Write(frame(t, m))
	}
	for _, want := range samples {
		got, err := Read(&stream)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	_, err := Read(&stream)
	require.ErrorIs(t, err, io.EOF)
}

func TestMalformedFramesAreRefused(t *testing.T) {
	for name, bad := range map[string][]byte{
		"empty":          {0, 0},
		"later version":  frame(t, Call{Version: version.Newest + 1}),
		"unknown kind":   {0, 2, firstFormat, 99},
		"short fields":   {0, 3, firstFormat, kindCall, 0},
		"busy is NaN":    frame(t, Beat{Status: Status{Busy: math.NaN()}}),
		"busy is inf":    frame(t, Beat{Status: Status{Busy: math.Inf(1)}}),
		"negative busy":  frame(t, Beat{Status: Status{Busy: -1}}),
		"negative clock": frame(t, Beat{Status: Status{Clock: -1}}),
	} {
		_, err := Read(bytes.NewReader(bad))
		require.ErrorIs(t, err, ErrMalformed, name)
	}
}

func TestAnOversizedMessageIsNotSent(t *testing.T) {
	var b bytes.Buffer
	require.Error(t, Write(&b, Result{Report: make([]byte, 1<<16)}))
	require.Zero(t, b.Len())
}

func FuzzRead(f *testing.F) {
	for _, m := range samples {
		f.Add(frame(f, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Read(bytes.NewReader(data)); err == nil {
			require.True(t, bytes.HasPrefix(data, frame(t, m)), "a message has one encoding")
		}
	})
}
