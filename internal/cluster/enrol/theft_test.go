package enrol_test

import (
	"slices"
	"strings"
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
)

func coordinator(name string) api.NodeSpec {
	return api.NodeSpec{Name: name, Role: "coordinator", Address: name + ".example.com:8443", NodeAddress: name + ".example.com:7401"}
}

func (o office) joinCoordinator(name string, replace bool) error {
	request := o.invite(api.Invitation{Node: coordinator(name), Replace: replace})
	request.ReaderKey, _ = keyring.ReaderKey(credentials.NewSecret())
	_, err := o.admit(request)
	return err
}

func TestAReaderThatLeavesKnowsNoKeyThatWillBeUsed(t *testing.T) {
	for name, leave := range map[string]func(office){
		"removed":  func(o office) { o.remove("c2") },
		"replaced": func(o office) { require.NoError(o.t, o.joinCoordinator("c2", true)) },
		"a recovery key under the same id": func(o office) {
			reader, _ := keyring.ReaderKey(credentials.NewSecret())
			o.changeKeys(func(keys *keyring.Keys) error {
				return keys.SetRecovery(&api.RecoveryKey{Reader: reader, ProofHash: keys.Recovery.ProofHash})
			})
		},
		"hidden in the keyring": func(o office) {
			o.changeKeys(func(keys *keyring.Keys) error {
				keys.Readers["thief"] = keys.Readers["c2"]
				return nil
			})
			o.changeKeys(func(*keyring.Keys) error { return nil })
			require.NotContains(o.t, o.keys().Readers, "thief")
		},
	} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			require.NoError(t, o.joinCoordinator("c2", false))
			for _, kind := range []api.KeyKind{api.KeySealing, api.KeySigning, api.KeyAuthority} {
				o.changeKeys(func(keys *keyring.Keys) error {
					_, err := keys.Stage(kind)
					return err
				})
			}
			staged := func() bool {
				return slices.ContainsFunc(o.keys().List, func(k keyring.Key) bool { return k.State == api.KeyStaged })
			}
			require.True(t, staged())
			leave(o)
			require.False(t, staged(), name)
		})
	}
}

func TestATokenEndsWithWhatItRestsOn(t *testing.T) {
	maker := strings.Repeat("a", 64)
	setMaker := func(o office, revoked time.Time) {
		o.change(func(tx *catalog.Tx) error {
			catalog.APIKeys.Put(tx, maker, catalog.APIKey{Scopes: []api.Scope{api.ScopeAdmin}, Revoked: revoked})
			return nil
		})
	}
	for name, end := range map[string]func(office){
		"its maker":      func(o office) { setMaker(o, time.Now()) },
		"its revocation": func(o office) { o.change(func(tx *catalog.Tx) error { return enrol.RevokeToken(tx, denver.Name) }) },
		"a restore":      func(o office) { o.store.Recover() },
		"the authority": func(o office) {
			old := o.keys().Active(api.KeyAuthority).ID
			o.changeKeys(func(keys *keyring.Keys) error { return keys.Withdraw(old, nil) })
		},
	} {
		for _, by := range []string{maker[:catalog.IDDigits], ""} { // 0.4.0 noted no maker.
			withOffice(t, func(t *testing.T, o office) {
				t.Helper()
				setMaker(o, time.Time{})
				request := o.invite(api.Invitation{Node: denver})
				o.change(func(tx *catalog.Tx) error {
					tx.By(api.Actor{APIKey: by})
					token, err := enrol.Invite(tx, api.Invitation{Node: denver})
					request.Token = token.Token
					return err
				})
				require.Len(t, o.Invited(o.current()), 1)
				end(o)
				require.Empty(t, o.Invited(o.current()), name)
				_, err := o.admit(request)
				apitest.RequireProblem(t, err, api.CodeUnauthorized)
			})
		}
	}
}

func TestACoordinatorDoesNotAdmitItsOwnReplacement(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		_, err := o.token(api.Invitation{Node: coordinator("c1"), Replace: true})
		apitest.RequireProblem(t, err, api.CodeConflict)
		require.NoError(t, o.joinCoordinator("c2", false))
		apitest.RequireProblem(t, o.joinCoordinator("c1", true), api.CodeUnavailable)
		o.keys()
	})
}

func TestALateListEndsWhatRetiredKeysHaveEarned(t *testing.T) {
	for _, usedAgain := range []bool{true, false} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			old := o.join(api.Invitation{Node: denver})
			rightful := old
			deliver := o.store.Lose(t, func() { rightful = o.rotate(o.rotate(old)) })
			if usedAgain {
				old = o.rotate(old)
			}
			deliver()
			require.NoError(t, o.redo())
			_, err := o.checkIn(old, enrol.CheckIn{})
			apitest.RequireProblem(t, err, api.CodeUnauthorized)
			_, err = o.checkIn(rightful, enrol.CheckIn{})
			require.NoError(t, err)
			require.Empty(t, o.current().ToRedo())
		})
	}
}

func TestRevokedSealingKeysDoNotPileUp(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		for range 40 {
			o.changeKeys(func(keys *keyring.Keys) error { return keys.Withdraw(keys.Active(api.KeySealing).ID, nil) })
		}
		require.Less(t, len(o.keys().List), 15)
	})
}

func TestOnlyOneMachineFollowsARotationOfTheAuthorityInANodesName(t *testing.T) {
	const minted = "made with a stolen authority"
	for name, forge := range map[string]func(own, forged enrol.Certificate) []enrol.Certificate{
		"after":  func(own, forged enrol.Certificate) []enrol.Certificate { return []enrol.Certificate{own, forged} },
		"before": func(own, forged enrol.Certificate) []enrol.Certificate { return []enrol.Certificate{forged, own} },
		"in a circle": func(own, forged enrol.Certificate) []enrol.Certificate {
			own.From, forged.From = forged.Fingerprint, own.Fingerprint
			return []enrol.Certificate{own, forged}
		},
	} {
		for _, thiefFirst := range []bool{false, true} {
			withOffice(t, func(t *testing.T, o office) {
				t.Helper()
				own := o.join(api.Invitation{Node: denver})
				thief := own
				thief.Fingerprint = minted
				o.change(func(tx *catalog.Tx) error {
					node, err := enrol.Read(tx, denver.Name)
					forged := node.InUse
					forged.Fingerprint = minted
					node.Certificates = forge(node.InUse, forged)
					enrol.Nodes.Put(tx, denver.Name, node)
					return err
				})
				o.changeKeys(func(keys *keyring.Keys) error { return keys.Withdraw(keys.Active(api.KeyAuthority).ID, nil) })
				renew := func(peer *identity.Peer) {
					if news, err := o.checkIn(*peer, enrol.CheckIn{CertificateKey: o.newPoint()}); err == nil {
						*peer = o.holder(news.Certificate)
					}
				}
				if thiefFirst {
					renew(&thief) // It never shows what it gets.
				}
				renew(&own)
				for range 2 {
					_, err := o.checkIn(own, enrol.CheckIn{})
					require.NoError(t, err, name)
				}
				if !thiefFirst {
					renew(&thief)
				}

				news, err := o.checkIn(own, enrol.CheckIn{})
				if err != nil { // The thief has taken the name, for all to see.
					require.False(t, thiefFirst, name)
					apitest.RequireProblem(t, err, api.CodeUnauthorized)
					return
				}
				require.False(t, news.Renew)
				_, err = o.checkIn(thief, enrol.CheckIn{})
				apitest.RequireProblem(t, err, api.CodeUnauthorized)
				news, err = o.checkIn(o.self(), enrol.CheckIn{})
				require.NoError(t, err)
				require.Contains(t, news.Cluster.Revoked, thief.Fingerprint, name)
			})
		}
	}
}

// self is the coordinator c1.
func (o office) self() identity.Peer {
	node, _ := enrol.Nodes.Get(o.current(), "c1")
	return identity.Peer{Name: "c1", Role: identity.Coordinator, Fingerprint: node.InUse.Fingerprint}
}

func TestALateCheckInWithAnOldCertificateEndsNoNewerOne(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		old := o.join(api.Invitation{Node: denver})
		time.Sleep(identity.CertificateLife * 3 / 4)
		news, err := o.checkIn(old, enrol.CheckIn{CertificateKey: o.newPoint()})
		require.NoError(t, err)
		renewed := o.holder(news.Certificate)
		for _, peer := range []identity.Peer{renewed, old, renewed} {
			_, err = o.checkIn(peer, enrol.CheckIn{CertificateKey: o.newPoint()})
			require.NoError(t, err)
		}
	})
}
