package enrol_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/apitest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

func (o office) change(change func(*catalog.Tx) error) {
	o.t.Helper()
	require.NoError(o.t, o.Catalog.Update(o.t.Context(), change))
}

func (o office) changeKeys(change func(*keyring.Keys) error) {
	o.t.Helper()
	o.change(func(tx *catalog.Tx) error { return o.ChangeKeys(tx, change) })
}

func (o office) current() *catalog.Snapshot {
	time.Sleep(time.Millisecond)
	snapshot, err := o.Catalog.Sync(o.t.Context())
	require.NoError(o.t, err)
	return snapshot
}

func (o office) keys() *keyring.Keys {
	keys, err := o.Keys(o.current())
	require.NoError(o.t, err)
	return keys
}

func (o office) redo() error {
	o.current()
	return o.Redo(o.t.Context())
}

func (o office) remove(name string) {
	o.change(func(tx *catalog.Tx) error {
		node, _ := enrol.Read(tx, name)
		return o.Remove(tx, node)
	})
}

// rotate gives the verifier a new certificate and a new report key.
func (o office) rotate(peer identity.Peer) identity.Peer {
	o.change(func(tx *catalog.Tx) error { return enrol.Rotate(tx, peer.Name) })
	key := credentials.ReportSigner(credentials.NewSecret()).Public()
	news, err := o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint(), PublicKey: key[:]})
	require.NoError(o.t, err)
	peer = o.holder(news.Certificate)
	_, err = o.checkIn(peer, enrol.CheckIn{})
	require.NoError(o.t, err)
	return peer
}

func TestALateListEndsANodeThatHasNewKeys(t *testing.T) {
	for name, end := range map[string]func(office){
		"removed":  func(o office) { o.remove(denver.Name) },
		"replaced": func(o office) { o.join(api.Invitation{Node: denver, Replace: true}) },
		"revoked": func(o office) {
			o.change(func(tx *catalog.Tx) error {
				_, err := o.RevokeVerifier(tx, denver.Name)
				return err
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOffice(t, func(t *testing.T, o office) {
				t.Helper()
				peer := o.join(api.Invitation{Node: denver})
				deliver := o.store.Lose(t, func() { end(o) })
				peer = o.rotate(peer)
				deliver()
				require.NoError(t, o.redo())

				_, err := o.checkIn(peer, enrol.CheckIn{})
				apitest.RequireProblem(t, err, api.CodeUnauthorized)
				_, inFleet := catalog.Verifiers.Get(o.current(), denver.Name)
				require.False(t, inFleet)
				for _, listing := range catalog.Listings.All(o.current(), "") {
					require.Equal(t, name == "revoked", !listing.Revoked.IsZero())
				}
				require.Empty(t, o.current().ToRedo())
			})
		})
	}
}

func TestALateListLeavesANodesSuccessor(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		o.join(api.Invitation{Node: denver})
		deliver := o.store.Lose(t, func() { o.remove(denver.Name) })
		successor := o.join(api.Invitation{Node: denver, Replace: true})
		deliver()
		require.NoError(t, o.redo())
		_, err := o.checkIn(successor, enrol.CheckIn{})
		require.NoError(t, err)
	})
}

func TestALateListTakesAnEndedNodeOutOfTheFleetAndTheKeyring(t *testing.T) {
	c2 := api.NodeSpec{Name: "c2", Role: "coordinator", Address: "c2.example.com:8443", NodeAddress: "c2.example.com:7401"}
	for _, replace := range []bool{false, true} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			join := func(spec api.NodeSpec, replace bool) enrol.JoinRequest {
				request := o.invite(api.Invitation{Node: spec, Replace: replace})
				request.ReaderKey, _ = keyring.ReaderKey(credentials.NewSecret())
				_, err := o.admit(request)
				require.NoError(t, err)
				return request
			}
			join(denver, false)
			join(c2, false)
			var reportKey string
			var readerKey []byte
			deliver := o.store.Lose(t, func() {
				if replace {
					reportKey, readerKey = join(denver, true).ReportKey.String(), join(c2, true).ReaderKey
				} else {
					o.remove(denver.Name)
					o.remove(c2.Name)
				}
			})
			o.changeKeys(func(*keyring.Keys) error { return nil })
			o.change(func(tx *catalog.Tx) error {
				surveyed, _ := catalog.Verifiers.Read(tx, denver.Name)
				surveyed.Standing = catalog.Active
				catalog.Verifiers.Put(tx, denver.Name, surveyed)
				return nil
			})
			deliver()
			require.NoError(t, o.redo())

			require.Equal(t, readerKey, o.keys().Readers[c2.Name])
			verifier, inFleet := catalog.Verifiers.Get(o.current(), denver.Name)
			if require.Equal(t, replace, inFleet); inFleet {
				listing, _ := catalog.Listings.Get(o.current(), verifier.Listing)
				require.Equal(t, reportKey, listing.Key)
			}
		})
	}
}

// loseRevocation loses the rotation and the revocation of a kind's active key, changes the keyring, and delivers the list.
func (o office) loseRevocation(kind api.KeyKind, afterwards func(*keyring.Keys) error) (revoked, successor string) {
	endorse := func(keys *keyring.Keys) error { return endorseAll(keys, 1) }
	o.changeKeys(endorse)
	revoked = o.keys().Active(kind).ID
	deliver := o.store.Lose(o.t, func() {
		o.changeKeys(func(keys *keyring.Keys) error {
			next, _ := keys.Stage(kind)
			successor = next.ID
			require.NoError(o.t, endorse(keys))
			require.NoError(o.t, keys.Activate(next))
			return keys.Find(revoked).Revoke()
		})
	})
	o.changeKeys(afterwards)
	deliver()
	return revoked, successor
}

func endorseAll(keys *keyring.Keys, auditSeed byte) error {
	audit, endorsements := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), auditSeed)), map[string][]byte{}
	for _, key := range keys.List {
		endorsements[key.ID] = ed25519.Sign(audit, api.EndorsedMessage(key.Public))
	}
	return keys.Endorse(sig.NewSigner(audit).Public(), endorsements)
}

func TestALateListRevokesASharedKeyThatIsInUse(t *testing.T) {
	for _, kind := range []api.KeyKind{api.KeySealing, api.KeySigning} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			revoked, successor := o.loseRevocation(kind, func(*keyring.Keys) error { return nil })
			require.NoError(t, o.redo())
			require.Equal(t, api.KeyRevoked, o.keys().Find(revoked).State)
			require.Equal(t, kind == api.KeySigning, o.keys().Active(kind).ID == successor)
			require.NotNil(t, o.keys().Active(api.KeySigning).Endorsement)
			require.Empty(t, o.current().ToRedo())
		})
	}
}

func TestALateRevocationThatNeedsTheOperatorIsNamedUntilItIsFinished(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		signing, _ := o.loseRevocation(api.KeySigning, func(keys *keyring.Keys) error { return endorseAll(keys, 2) })
		require.ErrorContains(t, o.redo(), "keys endorse")
		require.Equal(t, api.KeyRevoked, o.keys().Find(signing).State)
		require.Equal(t, []string{"revoked the signing key " + signing}, o.current().ToRedo())
		o.changeKeys(func(keys *keyring.Keys) error { return endorseAll(keys, 2) })
		require.NoError(t, o.redo())

		authority, _ := o.loseRevocation(api.KeyAuthority, func(*keyring.Keys) error { return nil })
		require.ErrorContains(t, o.redo(), "keys rotate authority")
		o.changeKeys(func(keys *keyring.Keys) error {
			next, _ := keys.Stage(api.KeyAuthority)
			return keys.Activate(next)
		})
		require.ErrorContains(t, o.redo(), "lock nodes out")
		o.change(func(tx *catalog.Tx) error {
			for name, node := range enrol.Nodes.All(tx.Snapshot(), "") {
				renewed := *node
				renewed.InUse.Authority = o.keys().Active(api.KeyAuthority).ID
				enrol.Nodes.Put(tx, name, renewed)
			}
			return nil
		})
		require.NoError(t, o.redo())
		require.Equal(t, api.KeyRevoked, o.keys().Find(authority).State)
		require.Empty(t, o.current().ToRedo())
	})
}

func TestALateListReplacesOnlyTheRecoveryKeyThatWasReplaced(t *testing.T) {
	for _, setAgain := range []bool{false, true} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			var latest keyring.RecoverySecret
			set := func() {
				latest = keyring.NewRecoverySecret()
				public, _ := latest.Public()
				o.changeKeys(func(keys *keyring.Keys) error { return keys.SetRecovery(public) })
			}
			deliver := o.store.Lose(t, func() { set(); set() })
			if o.changeKeys(func(*keyring.Keys) error { return nil }); setAgain {
				set()
			}
			deliver()
			require.NoError(t, o.redo())
			require.True(t, o.keys().Proves(latest.Proof()))
		})
	}
}

func TestALateListNeverSetsARecoveryKeyThatWasUndone(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		own, _ := keyring.NewRecoverySecret().Public()
		between, _ := keyring.NewRecoverySecret().Public()
		set := func(key *api.RecoveryKey) {
			o.changeKeys(func(keys *keyring.Keys) error { return keys.SetRecovery(key) })
		}
		set(own)
		o.store.Lose(t, func() { set(between); set(own) })()
		saved := len(o.store.Saved)
		require.NoError(t, o.redo())
		for _, txn := range o.store.Saved[saved:] {
			require.Empty(t, txn.Put, "the keyring was right already")
		}
		require.Equal(t, own.ID(), o.keys().Recovery.ID())
	})
}

func TestALateListEndsOnlyANodeThatJoinedWithAWithdrawnToken(t *testing.T) {
	for _, withdrawn := range []bool{true, false} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			request := o.invite(api.Invitation{Node: denver})
			deliver := o.store.Lose(t, func() { o.invite(api.Invitation{Node: denver}) })
			if o.current(); !withdrawn {
				request = o.invite(api.Invitation{Node: denver})
			}
			welcome, err := o.admit(request)
			require.NoError(t, err)
			peer := o.rotate(o.holder(welcome.Certificate))
			deliver()
			require.NoError(t, o.redo())

			if _, err = o.checkIn(peer, enrol.CheckIn{}); withdrawn {
				apitest.RequireProblem(t, err, api.CodeUnauthorized)
			} else {
				require.NoError(t, err)
			}
			require.Empty(t, o.current().ToRedo())
		})
	}
}

func TestALateListReplacesTheAuditKeyOrNamesIt(t *testing.T) {
	for _, since := range []string{"nothing", "a signing key", "an audit key"} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			var latest sig.PublicKey
			set := func(seed byte) {
				o.changeKeys(func(keys *keyring.Keys) error { return endorseAll(keys, seed) })
				latest = o.keys().AuditKey
			}
			set(1)
			deliver := o.store.Lose(t, func() { set(2); set(3) })
			o.changeKeys(func(keys *keyring.Keys) error {
				if since == "a signing key" {
					_, _ = keys.Stage(api.KeySigning)
				}
				return endorseAll(keys, 1)
			})
			if since == "an audit key" {
				set(4)
			}
			if deliver(); since == "a signing key" {
				require.ErrorContains(t, o.redo(), "keys endorse")
				require.Len(t, o.current().ToRedo(), 1)
				set(3)
			}
			require.NoError(t, o.redo())
			require.Equal(t, latest, o.keys().AuditKey, since)
			require.True(t, o.keys().Active(api.KeySigning).JWK().EndorsedBy(latest))
			require.Empty(t, o.current().ToRedo())
		})
	}
}

func TestAListLeavesAnAuditKeyThatWasPutBack(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		set := func(seed byte) { o.changeKeys(func(keys *keyring.Keys) error { return endorseAll(keys, seed) }) }
		set(1)
		o.store.Lose(t, func() {
			set(2)
			set(1)
			o.changeKeys(func(keys *keyring.Keys) error {
				_, _ = keys.Stage(api.KeySigning)
				return endorseAll(keys, 1)
			})
		})()
		require.NoError(t, o.redo())
		require.Empty(t, o.current().ToRedo())
	})
}
