package enrol_test

import (
	"crypto/x509"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

var denver = api.NodeSpec{
	Name: "den-1", Role: "verifier", Address: "den-1.example.com:7402", Metro: "Denver", Position: api.Point{Lat: 39.7, Lon: -105}, ErrorKm: 1,
}

// office is the registry of a new cluster, in simulated time.
type office struct {
	*enrol.Registry
	t     *testing.T
	store *catalogtest.Store
}

func withOffice(t *testing.T, test func(*testing.T, office)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Helper()
		in, err := install.Init(t.TempDir(), install.Plan{Nodes: []api.NodeSpec{
			{Name: "l1", Role: "ledger", Address: "l1.example.com:7400"},
			{Name: "c1", Role: "coordinator", Address: "c1.example.com:8443", NodeAddress: "c1.example.com:7401"},
		}})
		require.NoError(t, err)
		_, state, err := credentials.Load(in.Credentials("c1"))
		require.NoError(t, err)
		store := catalogtest.New()
		registry := &enrol.Registry{
			Name: "c1", Catalog: catalog.New(store),
			Decrypt: func(e *keyring.Encrypted) (*keyring.Keys, error) { return e.Decrypt("c1", state.Secrets) },
		}
		require.NoError(t, state.Seed.Plant(t.Context(), registry.Catalog))
		test(t, office{registry, t, store})
	})
}

func (o office) newPoint() []byte {
	key, err := identity.NewKey()
	require.NoError(o.t, err)
	point, err := key.PublicKey.Bytes()
	require.NoError(o.t, err)
	return point
}

func (o office) token(invitation api.Invitation) (token api.JoinToken, err error) {
	err = o.Catalog.Update(o.t.Context(), func(tx *catalog.Tx) error {
		token, err = enrol.Invite(tx, invitation)
		return err
	})
	return token, err
}

func (o office) invite(invitation api.Invitation) enrol.JoinRequest {
	token, err := o.token(invitation)
	require.NoError(o.t, err)
	return enrol.JoinRequest{Token: token.Token, CertificateKey: o.newPoint(), ReportKey: credentials.ReportSigner(credentials.NewSecret()).Public()}
}

func (o office) admit(request enrol.JoinRequest) (enrol.Welcome, error) {
	return o.Join(o.t.Context(), request, func(*catalog.Tx, *enrol.Node) error { return nil })
}

func (o office) join(invitation api.Invitation) identity.Peer {
	welcome, err := o.admit(o.invite(invitation))
	require.NoError(o.t, err)
	return o.holder(welcome.Certificate)
}

func (o office) holder(der []byte) identity.Peer {
	cert, err := x509.ParseCertificate(der)
	require.NoError(o.t, err)
	return identity.Peer{Name: denver.Name, Role: identity.Verifier, Fingerprint: identity.Fingerprint(cert)}
}

// checkIn lets a few seconds pass first, as a node does.
func (o office) checkIn(peer identity.Peer, in enrol.CheckIn) (enrol.News, error) {
	time.Sleep(2 * time.Second)
	return o.CheckIn(o.t.Context(), peer, in)
}

func TestATokenServesOneMachineForAShortTime(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		late := o.invite(api.Invitation{Node: denver})
		time.Sleep(api.DefaultJoinLife + time.Second)
		_, err := o.admit(late)
		apitest.RequireProblem(t, err, api.CodeUnauthorized)
		_, err = o.token(api.Invitation{Node: denver, LifeSeconds: 2 * 24 * 3600})
		apitest.RequireProblem(t, err, api.CodeBadRequest)

		request := o.invite(api.Invitation{Node: denver})
		weak := request
		weak.ReportKey = sig.PublicKey{}
		_, err = o.admit(weak)
		apitest.RequireProblem(t, err, api.CodeBadRequest)

		first, err := o.admit(request)
		require.NoError(t, err)
		again, err := o.admit(request)
		require.NoError(t, err)
		require.Equal(t, first, again, "the answer may have been lost")
		request.CertificateKey = o.newPoint()
		_, err = o.admit(request)
		apitest.RequireProblem(t, err, api.CodeUnauthorized)

		verifier, _ := catalog.Verifiers.Get(o.Catalog.Snapshot(), denver.Name)
		require.Equal(t, catalog.Probation, verifier.Standing)
	})
}

func TestACertificateIsRenewedAtHalfItsLife(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		peer := o.join(api.Invitation{Node: denver})
		for range 4 {
			time.Sleep(identity.CertificateLife/2 - time.Hour)
			news, err := o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()})
			require.NoError(t, err)
			require.False(t, news.Renew)
			require.Nil(t, news.Certificate, "none is given unasked")

			time.Sleep(2 * time.Hour)
			news, err = o.checkIn(peer, enrol.CheckIn{})
			require.NoError(t, err)
			require.True(t, news.Renew)
			for range 2 { // the first answer is lost
				news, err = o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()})
				require.NoError(t, err)
			}
			peer = o.holder(news.Certificate)
		}
	})
}

func TestOnlyACertificateOnRecordChecksIn(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		old := o.join(api.Invitation{Node: denver})
		minted := old
		minted.Fingerprint = "made with a stolen authority"
		_, err := o.checkIn(minted, enrol.CheckIn{})
		apitest.RequireProblem(t, err, api.CodeUnauthorized)

		replacement := o.join(api.Invitation{Node: denver, Replace: true})
		_, err = o.checkIn(old, enrol.CheckIn{})
		apitest.RequireProblem(t, err, api.CodeUnauthorized)
		_, err = o.checkIn(replacement, enrol.CheckIn{})
		require.NoError(t, err)
	})
}

func TestANodeCannotRelistItselfOrFloodTheCatalog(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		peer := o.join(api.Invitation{Node: denver})
		listing := func() string {
			verifier, _ := catalog.Verifiers.Get(o.Catalog.Snapshot(), denver.Name)
			return verifier.Listing
		}
		before, other := listing(), credentials.ReportSigner(credentials.NewSecret()).Public()
		_, err := o.checkIn(peer, enrol.CheckIn{PublicKey: other[:]})
		require.NoError(t, err)
		require.Equal(t, before, listing())

		require.NoError(t, o.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return enrol.Rotate(tx, denver.Name) }))
		_, err = o.checkIn(peer, enrol.CheckIn{PublicKey: other[:]})
		require.NoError(t, err)
		require.NotEqual(t, before, listing())

		var issued int
		for range 50 {
			if news, _ := o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()}); news.Certificate != nil {
				issued++
			}
		}
		require.Equal(t, 3, issued)
		for range 20 {
			_, err = o.CheckIn(t.Context(), peer, enrol.CheckIn{})
		}
		apitest.RequireProblem(t, err, api.CodeOverloaded)
		time.Sleep(time.Hour)
		news, err := o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()})
		require.NoError(t, err)
		require.NotNil(t, news.Certificate)
	})
}

func TestANodeThatAsksAgainForOneKeyIsNeverMadeToWait(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		peer, in := o.join(api.Invitation{Node: denver}), enrol.CheckIn{CertificateKey: o.newPoint()}
		time.Sleep(identity.CertificateLife * 3 / 4)
		given := map[string]bool{}
		for range 10 {
			news, err := o.checkIn(peer, in)
			require.NoError(t, err)
			given[o.holder(news.Certificate).Fingerprint] = true
		}
		require.Len(t, given, 1)

		require.NoError(t, o.Catalog.Update(t.Context(), func(tx *catalog.Tx) error { return enrol.Rotate(tx, denver.Name) }))
		reportKey := credentials.ReportSigner(credentials.NewSecret()).Public()
		in.PublicKey = reportKey[:]
		news, err := o.checkIn(peer, in)
		require.NoError(t, err)
		require.NotContains(t, given, o.holder(news.Certificate).Fingerprint, "that one is to be revoked")
	})
}

func TestTokensAndRotationsGoByTheLedgersTime(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		request := o.invite(api.Invitation{Node: denver})
		o.store.Ahead = 48 * time.Hour // This coordinator's clock falls behind.
		_, err := o.admit(request)
		apitest.RequireProblem(t, err, api.CodeUnauthorized)

		require.NoError(t, o.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			return o.ChangeKeys(tx, func(keys *keyring.Keys) error {
				_, err := keys.Stage(api.KeySealing)
				return err
			})
		}))
		keys, err := o.Keys(o.Catalog.Snapshot())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(o.store.Ahead), keys.List[len(keys.List)-1].Since, time.Second)
		require.WithinDuration(t, time.Now(), keys.List[0].Since, time.Minute)
	})
}

func TestAReplacementKeepsALaterEdit(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		o.join(api.Invitation{Node: denver})
		request, corrected := o.invite(api.Invitation{Node: denver, Replace: true}), denver
		corrected.ErrorKm = 40
		o.change(func(tx *catalog.Tx) error { return enrol.Edit(tx, corrected) })
		welcome, err := o.admit(request)
		require.NoError(t, err)
		node, _ := enrol.Nodes.Get(o.current(), denver.Name)
		require.Equal(t, []api.NodeSpec{corrected, corrected}, []api.NodeSpec{welcome.Spec, node.Spec})
	})
}

func TestAVerifiersHostIsNotEditedWithoutItsAddressForPeers(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		old := denver
		old.PeerUDP = "10.0.0.1:7402"
		o.join(api.Invitation{Node: old})
		moved := old
		moved.Address = "198.51.100.9:7402"
		oldHost, _, _ := strings.Cut(old.Address, ":")
		for _, peerUDP := range []string{old.PeerUDP, old.Address, "10.0.0.1:7500", oldHost + ":7500"} {
			moved.PeerUDP = peerUDP
			o.change(func(tx *catalog.Tx) error {
				require.ErrorContains(t, enrol.Edit(tx, moved), "may still lead to the old machine")
				return nil
			})
		}
		for _, peerUDP := range []string{"", "10.0.0.2:7402"} {
			moved.PeerUDP = peerUDP
			require.NoError(t, enrol.CheckEdit(old, moved))
		}
		moved.PeerUDP = old.PeerUDP
		o.join(api.Invitation{Node: moved, Replace: true}) // The old machine's keys then pass nothing.
	})
}

func TestTwoReplicasCannotShareAnAddress(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		_, err := o.token(api.Invitation{Node: api.NodeSpec{Name: "l2", Role: "ledger", Address: "l1.example.com:7400"}})
		apitest.RequireProblem(t, err, api.CodeBadRequest)
	})
}
