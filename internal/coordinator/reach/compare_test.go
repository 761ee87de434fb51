package reach

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// withPeer returns the monitor of a coordinator whose one peer has that sight.
func withPeer(t *testing.T, theirs func() Sight) *Monitor {
	t.Helper()
	authority, nodes := identitytest.New(t), catalog.New(catalogtest.New())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router, peer := web.NewRouter(nodes), authority.Issue(identity.Coordinator, "c2")
	MountSight(router, theirs)
	server := &http.Server{Handler: router, TLSConfig: peer.AlsoForNodes(peer.PublicTLS()), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	require.NoError(t, nodes.Update(t.Context(), func(tx *catalog.Tx) error {
		enrol.Nodes.Put(tx, "c2", enrol.Node{Spec: api.NodeSpec{Name: "c2", Role: "coordinator", Address: listener.Addr().String()}})
		return nil
	}))
	return New(Config{Identity: authority.Issue(identity.Coordinator, "c1"), Catalog: nodes})
}

func TestACoordinatorLearnsFromAnotherWhetherItsLossIsItsOwn(t *testing.T) {
	var here, there atomic.Int32 // how many of five verifiers each can use
	sight := func(usable *atomic.Int32) func() Sight {
		return func() Sight {
			return Sight{Ready: true, Listed: 5, Usable: []string{"a", "b", "c", "d", "e"}[:usable.Load()]}
		}
	}
	m := withPeer(t, sight(&there))
	go m.Compare(t.Context(), sight(&here))

	for _, step := range []struct {
		here, there     int32
		better, outdone bool
	}{{1, 5, true, true}, {1, 1, false, false}, {4, 5, true, false}, {5, 5, false, false}} {
		here.Store(step.here)
		there.Store(step.there)
		assert.Eventually(t, func() bool {
			return len(m.Better()) > 0 == step.better && m.Outdone() != nil == step.outdone
		}, 30*time.Second, 10*time.Millisecond, "%+v", step)
	}
}

func TestUDPThatAnotherCoordinatorCanUseIsNotBlocked(t *testing.T) {
	all := []string{"a", "b"}
	var answering atomic.Int32 // how many of them answer the peer
	answering.Store(1)
	m := withPeer(t, func() Sight { return Sight{Ready: true, Listed: 2, Usable: all, OverUDP: all[:answering.Load()]} })
	for _, name := range all {
		v := m.Verifier(name)
		v.noteLatest([]outcome{{RouteProblem: api.RouteProblem{Route: "udp/ipv4"}}})
		require.True(t, v.AnswersOverUDP())
		v.noteLatest([]outcome{
			{RouteProblem: api.RouteProblem{Route: "udp/ipv4", Cause: api.RouteNoReply}}, {RouteProblem: api.RouteProblem{Route: "websocket/ipv4"}},
		})
		require.False(t, v.AnswersOverUDP())
		v.finding.Store(&finding{noUDP: true})
	}
	m.NoteSight("gone", Sight{OverUDP: all}, Sight{}, time.Now().Add(-answerLife))
	require.True(t, m.NoUDP("a"), "an old answer counts for nothing")

	go m.Compare(t.Context(), func() Sight { return Sight{Ready: true, Listed: 2, Usable: all} })
	require.Eventually(t, func() bool { return !m.NoUDP("a") }, 30*time.Second, 10*time.Millisecond)
	assert.True(t, m.NoUDP("b"))
	answering.Store(0)
	assert.Eventually(t, func() bool { return m.NoUDP("a") }, 30*time.Second, 10*time.Millisecond)
}

func TestAWebSocketThatAnotherCoordinatorCanUseIsNotBlocked(t *testing.T) {
	all := []string{"a", "b", "expired"}
	m := withPeer(t, func() Sight {
		return Sight{Ready: true, Listed: 3, Usable: all, OverUDP: all, OverWebSocket: []string{"a", "expired"}}
	})
	for name, cause := range map[string]api.RouteCause{"a": api.RouteNoReply, "b": api.RouteNoReply, "expired": api.RouteCertificate} {
		v, problem := m.Verifier(name), api.RouteProblem{Route: "websocket/ipv4", Cause: cause}
		v.noteLatest([]outcome{{RouteProblem: api.RouteProblem{Route: "udp/ipv4"}}, {RouteProblem: problem}})
		require.False(t, v.AnswersOverWebSocket())
		v.finding.Store(&finding{noWebSocket: true, problems: []api.RouteProblem{problem}})
	}
	go m.Compare(t.Context(), func() Sight { return Sight{Ready: true, Listed: 3, Usable: all} })
	require.Eventually(t, func() bool { return !m.NoWebSocket("a") }, 30*time.Second, 10*time.Millisecond)
	assert.True(t, m.NoWebSocket("b"))
	assert.True(t, m.NoWebSocket("expired"))
}

func TestALossIsComparedOnceThePeersHaveAnswered(t *testing.T) {
	all := []string{"a", "b"}
	var here atomic.Int32
	here.Store(2)
	m := withPeer(t, func() Sight {
		return Sight{Ready: true, Listed: 2, Usable: all}
	})
	require.False(t, m.Compared("b"), "nothing has been compared")
	go m.Compare(t.Context(), func() Sight { return Sight{Ready: true, Listed: 2, Usable: all[:here.Load()]} })
	require.Eventually(t, func() bool { return m.Compared("unlisted") }, 30*time.Second, time.Millisecond)
	require.False(t, m.Compared("b"))

	lostAt := time.Now()
	here.Store(1)
	require.Eventually(t, func() bool { return m.Compared("b") }, 30*time.Second, time.Millisecond)
	assert.False(t, m.Compared("a"))
	if time.Since(lostAt) < answerLimit { // or the peer was not waited for
		assert.NotEmpty(t, m.Better())
	}
}

func TestAnOlderAnswerReplacesNoNewerOne(t *testing.T) {
	m, own := New(Config{}), Sight{Ready: true}
	m.NoteSight("c2", own, own, time.Now())
	m.NoteSight("c2", Sight{Ready: true, Usable: []string{"a"}}, own, time.Now().Add(-tick))
	assert.Empty(t, m.Better())
}
