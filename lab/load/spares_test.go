package load

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
	"regioncheck/lab/load/keys"
)

// behind holds a station's replies back until it is written to again.
type behind struct {
	net.Conn
	visits   atomic.Int32
	released context.Context
	release  func()
}

func (b *behind) Write(p []byte) (int, error) {
	if b.visits.Add(1) > 1 {
		b.release()
	}
	return b.Conn.Write(p)
}

func (b *behind) Read(p []byte) (int, error) {
	<-b.released.Done()
	return b.Conn.Read(p)
}

func TestALateStationsSparesGiveNoReportWithoutItsProbes(t *testing.T) {
	cluster, g := start(t)
	key := keys.Ed25519("ann")
	challenge := cluster.Challenge(api.Ask{SubjectKey: key.Subject().String()})
	challenge.Verifiers[3].Spare, challenge.Verifiers[4].Spare = true, true // too few are left, so the station calls these

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config, here := Stations{Of: map[string]string{}}, []string{}
	for _, v := range challenge.Verifiers {
		config.Of[v.ID], here = listener.Addr().String(), append(here, v.ID)
	}
	station, err := ServeStation(listener, cluster.Fleet, here, nil)
	require.NoError(t, err)
	defer station.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	late := &behind{Conn: conn}
	late.released, late.release = context.WithCancel(t.Context())
	config.Dial = func(context.Context, string) (net.Conn, error) { return late, nil }
	g.stations = config.connect(cluster.Fleet, 0.5)

	m, err := g.measure(t.Context(), challenge, job{Path: new(g.path(denver.Position)), Key: key})
	require.NoError(t, err)
	assert.Positive(t, late.visits.Load())
	assert.EqualValues(t, 1, cluster.Fleet.Exchanges(challenge.Verifiers[0].ID))
	for _, encoded := range m.Submissions[0].Reports {
		r, err := wire.ParseReport(encoded)
		require.NoError(t, err)
		assert.NotNil(t, (&history.Check{Links: m.Links}).Link(r.Verifier), "%s reported with no probe on record", r.Verifier)
	}
}

func TestOnlyASpareThatIsSurelyUnusedGetsASecondSession(t *testing.T) {
	challenge := &api.Challenge{Verifiers: []api.Target{{ID: "failed"}, {ID: "left", Spare: true}, {ID: "unheard", Spare: true}, {ID: "unused", Spare: true}}}
	first := measured{Submissions: []api.Submission{{}}, Links: []history.Link{{Verifier: "left"}}, unheard: []string{"unheard"}}
	assert.Equal(t, []api.Target{{ID: "unused"}}, sparesWanted(challenge, &first, false).Verifiers)
}
