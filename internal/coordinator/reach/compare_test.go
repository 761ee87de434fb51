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

func TestACoordinatorLearnsFromAnotherWhetherItsLossIsItsOwn(t *testing.T) {
	var here, there atomic.Int32 // how many of five verifiers each can use
	sight := func(usable *atomic.Int32) func() Sight {
		return func() Sight {
			return Sight{Ready: true, Listed: 5, Usable: []string{"a", "b", "c", "d", "e"}[:usable.Load()]}
		}
	}
	authority, nodes := identitytest.New(t), catalog.New(catalogtest.New())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	router, peer := web.NewRouter(nodes), authority.Issue(identity.Coordinator, "c2")
	MountSight(router, sight(&there))
	server := &http.Server{Handler: router, TLSConfig: peer.AlsoForNodes(peer.PublicTLS()), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	defer server.Close()
	require.NoError(t, nodes.Update(t.Context(), func(tx *catalog.Tx) error {
		enrol.Nodes.Put(tx, "c2", enrol.Node{Spec: api.NodeSpec{Name: "c2", Role: "coordinator", Address: listener.Addr().String()}})
		return nil
	}))
	m := New(Config{Identity: authority.Issue(identity.Coordinator, "c1"), Catalog: nodes})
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
