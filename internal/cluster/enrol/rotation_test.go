package enrol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/keyring"
)

// rotateShared takes the steps of `keys rotate`, and returns the new key's id.
func (o office) rotateShared(kind api.KeyKind) (id string) {
	o.changeKeys(func(keys *keyring.Keys) error {
		key, err := keys.Stage(kind)
		id = key.ID
		return err
	})
	if kind == api.KeySigning {
		o.changeKeys(func(keys *keyring.Keys) error { return endorseAll(keys, 1) })
	}
	o.changeKeys(func(keys *keyring.Keys) error { return keys.Activate(keys.Find(id)) })
	return id
}

func (o office) listedBytes() (size int) {
	for _, txn := range o.store.Saved {
		list, err := txn.List()
		require.NoError(o.t, err)
		for _, change := range list.Lasting {
			for _, w := range change.Writes {
				size += len(w.Value)
			}
		}
	}
	return size
}

func TestEachRotationAddsAsMuchToTheLists(t *testing.T) {
	for _, kind := range []api.KeyKind{api.KeySealing, api.KeySigning} {
		withOffice(t, func(t *testing.T, o office) {
			t.Helper()
			o.rotateShared(api.KeySigning) // The first sets the audit key of the tests.
			cost := func() int {
				before := o.listedBytes()
				for range 10 {
					o.rotateShared(kind)
				}
				return o.listedBytes() - before
			}
			early := cost()
			require.Positive(t, early)
			require.InEpsilon(t, early, cost(), 0.05)
		})
	}
}

func TestALostRotationHoldsBeforeItIsStoredAgain(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		o.rotateShared(api.KeySigning)
		var sealing, signing string
		o.store.Lose(t, func() {
			for range 2 {
				sealing, signing = o.rotateShared(api.KeySealing), o.rotateShared(api.KeySigning)
			}
		})()
		require.NotEmpty(t, o.current().ToRedo())
		served := o.keys()
		require.Equal(t, []string{sealing, signing}, []string{served.Active(api.KeySealing).ID, served.Active(api.KeySigning).ID})
		require.NoError(t, o.redo())
		require.Empty(t, o.current().ToRedo())
		before, err := keyring.NewRing(served)
		require.NoError(t, err)
		after, err := keyring.NewRing(o.keys())
		require.NoError(t, err)
		require.Equal(t, after.JWKS(), before.JWKS())
	})
}

func TestARecoveryKeepsEveryRotation(t *testing.T) {
	for name, between := range map[string]func(o office, sealing string){
		"alone": func(office, string) {},
		"around a revocation": func(o office, sealing string) {
			o.changeKeys(func(keys *keyring.Keys) error { return keys.Withdraw(sealing, nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			withOffice(t, func(t *testing.T, o office) {
				t.Helper()
				var lost *keyring.Keys
				o.store.Lose(t, func() {
					o.rotateShared(api.KeySigning)
					between(o, o.rotateShared(api.KeySealing))
					for range 3 {
						o.rotateShared(api.KeySealing)
						o.rotateShared(api.KeySigning)
					}
					lost = o.keys()
				})()
				require.NoError(t, o.redo())
				require.Empty(t, o.current().ToRedo())
				kept := o.keys()
				require.Len(t, kept.List, len(lost.List))
				for _, key := range lost.List {
					require.Equal(t, key.Key, kept.Find(key.ID).Key)
					require.Equal(t, key.Secret, kept.Find(key.ID).Secret)
				}
			})
		})
	}
}

func TestALateListUndoesNoRotationSinceTheRecovery(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		deliver := o.store.Lose(t, func() { o.rotateShared(api.KeySealing) })
		latest := o.rotateShared(api.KeySealing)
		deliver()
		require.NoError(t, o.redo())
		require.Equal(t, latest, o.keys().Active(api.KeySealing).ID)
	})
}

func TestOfTwoRotationsOfOneKeyTheLaterIsMadeAgain(t *testing.T) {
	withOffice(t, func(t *testing.T, o office) {
		t.Helper()
		o.rotateShared(api.KeySigning)
		late := o.store.Lose(t, func() { o.rotateShared(api.KeySigning) })
		_ = o.current()
		var inUse string
		o.store.Lose(t, func() { inUse = o.rotateShared(api.KeySigning) })()
		late()
		require.NoError(t, o.redo())
		require.Equal(t, inUse, o.keys().Active(api.KeySigning).ID)
	})
}
