package enrol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/sig"
)

func TestChangesThatARestoreLeavesOutLeaveNoCertificateUnaccountedFor(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		peer, added := o.join(api.Invitation{Node: denver}), denver
		added.Name, added.Address, added.WebSocket, added.PeerUDP = "added", "added.example.com:7402", "", ""
		var intruder identity.Peer
		listed := enrol.ListedNodes{}
		time.Sleep(identity.CertificateLife/2 + time.Hour)
		o.store.Lose(t, func() {
			news, err := o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()})
			require.NoError(t, err)
			peer, intruder = o.holder(news.Certificate), o.join(api.Invitation{Node: added})
			for name, node := range enrol.Nodes.All(o.current(), "") {
				listed[name] = []*enrol.Node{node}
			}
		})
		o.current()
		_, err := o.checkIn(peer, enrol.CheckIn{})
		require.ErrorContains(t, err, "not on record")

		o.change(func(tx *catalog.Tx) error {
			listed.AccountFor(tx, "")
			return nil
		})
		_, err = o.checkIn(peer, enrol.CheckIn{})
		require.NoError(t, err)
		node, _ := enrol.Nodes.Get(o.current(), "c1")
		news, err := o.checkIn(identity.Peer{Name: "c1", Role: identity.Coordinator, Fingerprint: node.InUse.Fingerprint}, enrol.CheckIn{})
		require.NoError(t, err)
		require.Equal(t, []string{intruder.Fingerprint}, news.Cluster.Revoked)
	})
}

func TestARestoreThatLeavesOutARotationTakesTheKeyThatTheNodeHas(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		peer, listed := o.join(api.Invitation{Node: denver}), enrol.ListedNodes{}
		o.store.Lose(t, func() {
			peer = o.rotate(peer)
			node, _ := enrol.Nodes.Get(o.current(), denver.Name)
			listed[denver.Name] = []*enrol.Node{node}
		})
		o.current()
		o.change(func(tx *catalog.Tx) error {
			listed.AccountFor(tx, "")
			return nil
		})

		key := listed[denver.Name][0].PublicKey
		_, err := o.checkIn(peer, enrol.CheckIn{PublicKey: key})
		require.NoError(t, err)
		verifier, _ := catalog.Verifiers.Get(o.current(), denver.Name)
		listing, _ := catalog.Listings.Get(o.current(), verifier.Listing)
		require.Equal(t, sig.PublicKey(key).String(), listing.Key)
	})
}
