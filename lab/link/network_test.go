package link_test

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/world"
	"regioncheck/prover"
)

var (
	denver = geo.Point{Lat: 39.74, Lon: -104.99}
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer = sig.NewSigner(key)
	ask    = api.Ask{SubjectKey: signer.Public().String()}
)

func startNetwork(t *testing.T) (*linktest.Cluster, *link.Network) {
	t.Helper()
	t.Parallel()
	cluster := linktest.Start(t)
	network, err := link.NewNetwork(cluster.Fleet)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return cluster, network
}

func TestVerifiersNeverSeeLessThanWasInjected(t *testing.T) {
	cluster, network := startNetwork(t)
	lossy := world.Map{Stretch: [2]float64{1, 2}, AccessMs: [2]float64{0, 1}, JitterMs: 0.5, Loss: 0.05}
	var measured atomic.Int32
	prove := func(seed uint64) {
		path, challenge := link.Path{Map: lossy, Position: denver, Seed: seed}, cluster.Challenge(ask)
		began := link.Now()
		reports, call, err := network.Measure(t.Context(), path, challenge, signer)
		if !assert.NoError(t, err) {
			return
		}
		var check history.Check
		call.Record(&check, 0)
		assert.LessOrEqual(t, check.FlightMs, link.Millis(link.Now()-began))
		for _, m := range cluster.Judge(api.Submission{Token: challenge.Token, Reports: reports}).Evidence.Measurements {
			l, roundTrip := check.Link(m.Verifier), path.RoundTrip(cluster.Fleet.Find(m.Verifier))
			assert.GreaterOrEqual(t, l.InjectedUs+0.1, float64(roundTrip)/1000)
			assert.GreaterOrEqual(t, l.LateUs, 0.0)
			assert.GreaterOrEqual(t, float64(m.RTTMicros), l.InjectedUs+l.LateUs)
			assert.Greater(t, l.ReportMs, l.ProbeMs)
			assert.GreaterOrEqual(t, check.FlightMs, link.Millis(3*roundTrip))
			measured.Add(1)
		}
	}
	const provers = 20
	cluster.Undisturbed(func() {
		measured.Store(0)
		var proving sync.WaitGroup
		for seed := range uint64(provers) {
			proving.Go(func() { prove(seed) })
		}
		proving.Wait()
	})
	assert.Greater(t, measured.Load(), int32(provers))
}

// watcher notes the real time at which each probe reaches its prover.
type watcher struct {
	*prover.Session
	seen map[int]link.Time
}

func (w watcher) Receive(now time.Duration, verifier int, packet []byte) {
	if kind, _, _ := wire.Peek(packet); kind == wire.KindProbe && w.seen[verifier] == 0 {
		w.seen[verifier] = link.Now()
	}
	w.Session.Receive(now, verifier, packet)
}

func TestProverAndProxySeeAProbeOnlyAfterItsFlight(t *testing.T) {
	cluster, network := startNetwork(t)
	miami := link.Path{Map: world.BestMap(), Position: geo.Point{Lat: 25.76, Lon: -80.19}}
	var atProxy, atProver map[int]link.Time
	var check history.Check
	cluster.Undisturbed(func() {
		atProxy, atProver = map[int]link.Time{}, map[int]link.Time{}
		challenge := cluster.Challenge(ask)
		call, err := network.Dial(miami, challenge)
		require.NoError(t, err)
		call.Via(denver, func(verifier int, _ []byte) []byte {
			if atProxy[verifier] == 0 {
				atProxy[verifier] = link.Now()
			}
			return nil
		})
		session, err := prover.NewSession(challenge, signer, call.Send)
		require.NoError(t, err)
		require.NoError(t, call.Run(t.Context(), watcher{session, atProver}))
		check = history.Check{}
		call.Record(&check, 0)
		for i := range atProver {
			l := check.Link(cluster.Fleet.At(i).ID)
			if l == nil {
				continue
			}
			near, far := geo.DistanceKm(cluster.Fleet.At(i).Position, denver), geo.DistanceKm(denver, miami.Position)
			assert.GreaterOrEqual(t, link.Millis(atProxy[i])+0.001, l.ProbeMs+near/200)
			assert.GreaterOrEqual(t, link.Millis(atProver[i])+0.001, l.ProbeMs+(near+far)/200)
			assert.GreaterOrEqual(t, l.InjectedUs+0.1, 2*(near+far)/200*1000)
		}
	})
	require.Len(t, check.Links, cluster.Fleet.Len())
	require.Len(t, atProver, cluster.Fleet.Len())
}

func TestCutVerifierIsSilentUntilHealed(t *testing.T) {
	cluster, network := startNetwork(t)
	for _, cut := range []bool{true, false} {
		cluster.Fleet.SetCut("slc-1", cut)
		var check history.Check
		cluster.Undisturbed(func() {
			_, call, err := network.Measure(t.Context(), link.Path{Map: world.BestMap(), Position: denver}, cluster.Challenge(ask), signer)
			require.NoError(t, err)
			check = history.Check{}
			call.Record(&check, 0)
			assert.False(t, cut && check.Link("slc-1") != nil)
		})
		assert.Equal(t, cut, check.Link("slc-1") == nil)
		assert.NotNil(t, check.Link("den-1"))
	}
}

func TestCallEndsWithItsContextOrItsNetwork(t *testing.T) {
	cluster, network := startNetwork(t)
	endless := link.Path{Map: world.BestMap(), Position: denver, Slow: 1e6}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
	defer cancel()
	_, _, err := network.Measure(ctx, endless, cluster.Challenge(ask), signer)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	time.AfterFunc(5*time.Millisecond, network.Close)
	_, _, err = network.Measure(t.Context(), endless, cluster.Challenge(ask), signer)
	require.ErrorContains(t, err, "closed")
}

func TestUnknownVerifierIsAnError(t *testing.T) {
	cluster, network := startNetwork(t)
	challenge := cluster.Challenge(ask)
	challenge.Verifiers[0].ID = "nowhere-1"
	_, err := network.Dial(link.Path{}, challenge)
	require.ErrorContains(t, err, "nowhere-1")
}

func TestPeersAreAsFarApartAsTheyReallyAre(t *testing.T) {
	t.Parallel()
	cluster := linktest.Start(t)
	peers, err := link.StartPeerRelay(cluster.Fleet, world.BestMap(), 2, 1)
	require.NoError(t, err)
	defer peers.Close()
	measure := func(from netip.Addr) []api.Measurement {
		challenge := cluster.Challenge(ask)
		for i := range challenge.Verifiers {
			target := &challenge.Verifiers[i]
			target.UDP, target.ExpectMicros, target.BoundMicros = peers.Addr(target.ID).String(), 30_000, 30_000
		}
		reports, err := prover.Prover{SourceIP: from}.Measure(t.Context(), challenge, key)
		require.NoError(t, err)
		return cluster.Judge(api.Submission{Token: challenge.Token, Reports: reports}).Evidence.Measurements
	}

	sender := cluster.Fleet.Find("ict-1")
	var measurements []api.Measurement
	cluster.Undisturbed(func() {
		measurements = measure(sender.UDP.Addr())
		for _, m := range measurements {
			km := geo.DistanceKm(sender.Position, cluster.Fleet.Find(m.Verifier).Position)
			assert.GreaterOrEqual(t, float64(m.RTTMicros), 2*2*km/200*1000)
			assert.Equal(t, sender.UDP.Addr().String(), m.Address)
		}
	})
	require.NotEmpty(t, measurements)
	assert.Empty(t, measure(netip.MustParseAddr("127.0.0.1")), "a stranger has no position")
	cluster.Fleet.SetCut(sender.ID, true)
	assert.Empty(t, measure(sender.UDP.Addr()))
}
