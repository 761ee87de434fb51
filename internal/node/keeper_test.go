package node

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
)

func TestARenewalOutlastsFailuresAndRefusesAnExpiredCertificate(t *testing.T) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	id, err := authority.NewIdentity(identity.Ledger, "l1", nil)
	require.NoError(t, err)
	first, k := id.Certificate(), newKeeper(filepath.Join(t.TempDir(), "l1"), id, credentials.State{}, slog.New(slog.DiscardHandler))
	var asked []string
	issue := func(_ context.Context, in enrol.CheckIn) (enrol.News, error) {
		asked = append(asked, string(in.CertificateKey))
		key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), in.CertificateKey)
		require.NoError(t, err)
		cert, err := authority.Issue(identity.Ledger, "l1", nil, key)
		return enrol.News{Certificate: cert.Raw}, err
	}

	require.NoError(t, os.WriteFile(k.dir, nil, 0o600)) // A file in its place makes the folder unwritable, even for root.
	require.Error(t, k.renew(t.Context(), issue))
	require.Empty(t, asked)
	require.NoError(t, errors.Join(os.Remove(k.dir), os.Mkdir(k.dir, 0o700)))

	require.ErrorContains(t, k.renew(t.Context(), func(ctx context.Context, in enrol.CheckIn) (news enrol.News, err error) {
		synctest.Test(t, func(*testing.T) { news, err = issue(ctx, in) }) // Its clock reads the year 2000.
		return news, err
	}), "clock")
	require.Same(t, first, id.Certificate())

	require.Error(t, k.renew(t.Context(), func(ctx context.Context, in enrol.CheckIn) (enrol.News, error) {
		_, _ = issue(ctx, in)
		return enrol.News{}, errors.New("the answer is lost")
	}))
	require.NoError(t, k.renew(t.Context(), issue))
	require.NotSame(t, first, id.Certificate())
	require.Equal(t, asked[1], asked[2])
	require.NotEqual(t, asked[0], asked[1])
}

func TestANodeObeysRevocationsThatItCannotSave(t *testing.T) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	id, err := authority.NewIdentity(identity.Ledger, "l1", nil)
	require.NoError(t, err)
	peer, err := authority.NewIdentity(identity.Ledger, "l2", nil)
	require.NoError(t, err)
	k := newKeeper(filepath.Join(t.TempDir(), "l1"), id, credentials.State{}, slog.New(slog.DiscardHandler))
	require.NoError(t, os.WriteFile(k.dir, nil, 0o600))

	listener, err := peer.Listen("127.0.0.1:0", identity.Ledger)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
	}()
	dial := func() error {
		conn, err := id.Dial(t.Context(), listener.Addr().String(), identity.Ledger)
		if err == nil {
			_ = conn.Close()
		}
		return err
	}
	require.NoError(t, dial())

	require.Error(t, k.checkIn(t.Context(), func(context.Context, enrol.CheckIn) (enrol.News, error) {
		return enrol.News{Cluster: enrol.Cluster{
			Authorities: string(identity.EncodeCertificates(id.Trusted()...)), Revoked: []string{identity.Fingerprint(peer.Certificate())},
		}}, nil
	}))
	require.Empty(t, k.state.Load().Cluster.Revoked)
	require.ErrorContains(t, dial(), "revoked")
}

func TestANodeThatCannotSaveDropsARevokedAuthorityAndAddsNone(t *testing.T) {
	revoked, active, staged := newAuthority(t), newAuthority(t), newAuthority(t)
	id, err := active.NewIdentity(identity.Ledger, "l1", nil)
	require.NoError(t, err)
	require.NoError(t, id.Trust(t.TempDir(), []*x509.Certificate{revoked.Certificate, active.Certificate}))
	k := newKeeper(filepath.Join(t.TempDir(), "l1"), id, credentials.State{}, slog.New(slog.DiscardHandler))
	require.NoError(t, os.WriteFile(k.dir, nil, 0o600))

	require.Error(t, k.learn(t.Context(), enrol.Cluster{Authorities: string(identity.EncodeCertificates(active.Certificate, staged.Certificate))}))
	require.Equal(t, []*x509.Certificate{active.Certificate}, id.Trusted())
}

func TestANodeSavesTheClustersDateOnceADay(t *testing.T) {
	id, err := newAuthority(t).NewIdentity(identity.Ledger, "l1", nil)
	require.NoError(t, err)
	cluster := enrol.Cluster{Authorities: string(identity.EncodeCertificates(id.Trusted()...))}
	k := newKeeper(t.TempDir(), id, credentials.State{Cluster: cluster}, slog.New(slog.DiscardHandler))
	for _, step := range [][2]int{{1, 0}, {25, 25}, {30, 25}, {9000, 9000}, {50, 50}} {
		require.NoError(t, k.act(t.Context(), nil, enrol.News{Cluster: cluster, Date: id.Issued().Add(time.Duration(step[0]) * time.Hour)}))
		require.Equal(t, time.Duration(step[1])*time.Hour, k.savedDate().Sub(id.Issued()))
	}
}

func newAuthority(t *testing.T) *identity.Authority {
	t.Helper()
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	return authority
}
