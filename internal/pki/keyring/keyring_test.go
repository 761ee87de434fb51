package keyring_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/pki/sig"
)

func secret(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }

func newKeys(t *testing.T) (*keyring.Keys, ed25519.PrivateKey) {
	t.Helper()
	auditKey := ed25519.NewKeyFromSeed(secret(1))
	keys, err := keyring.NewKeys(auditKey)
	require.NoError(t, err)
	return keys, auditKey
}

func ringOf(t *testing.T, keys *keyring.Keys) *keyring.Ring {
	t.Helper()
	ring, err := keyring.NewRing(keys)
	require.NoError(t, err)
	return ring
}

func endorse(keys *keyring.Keys, auditKey ed25519.PrivateKey, ids ...string) error {
	signatures := map[string][]byte{}
	for _, id := range ids {
		signatures[id] = ed25519.Sign(auditKey, api.EndorsedMessage(keys.Find(id).Public))
	}
	return keys.Endorse(sig.NewSigner(auditKey).Public(), signatures)
}

func TestOnlyReadersOpenTheKeyring(t *testing.T) {
	keys, _ := newKeys(t)
	var err error
	keys.Readers["c1"], err = keyring.ReaderKey(secret(2))
	require.NoError(t, err)
	encrypted, err := keys.Encrypt()
	require.NoError(t, err)

	opened, err := encrypted.Decrypt("c1", [][]byte{secret(3), secret(2)})
	require.NoError(t, err)
	require.Equal(t, keys.Active(api.KeySigning).Secret, opened.Active(api.KeySigning).Secret)
	_, err = encrypted.Decrypt("c1", [][]byte{secret(3)})
	require.ErrorIs(t, err, keyring.ErrNotAReader)
	_, err = encrypted.Decrypt("c2", [][]byte{secret(2)})
	require.ErrorIs(t, err, keyring.ErrNotAReader)

	stored, err := json.Marshal(encrypted)
	require.NoError(t, err)
	for _, key := range keys.List {
		require.NotContains(t, string(stored), base64.StdEncoding.EncodeToString(key.Secret))
		require.False(t, bytes.Contains(encrypted.Copies["c1"], []byte(key.ID)))
	}
}

func TestSealingKeyOpensTokensFromStagingUntilRevocation(t *testing.T) {
	keys, _ := newKeys(t)
	oldName := keys.Active(api.KeySealing).ID
	oldID, oldKey := ringOf(t, keys).Seal()

	staged, err := keys.Stage(api.KeySealing)
	require.NoError(t, err)
	again, err := keys.Stage(api.KeySealing)
	require.NoError(t, err)
	require.Equal(t, staged.ID, again.ID)
	lagging := ringOf(t, keys)
	id, _ := lagging.Seal()
	require.Equal(t, oldID, id)

	require.Error(t, keys.Find(oldName).Revoke(), "it is in use")
	require.NoError(t, keys.Activate(staged))
	newID, newKey := ringOf(t, keys).Seal()
	require.NotEqual(t, oldKey, newKey)
	got, _ := lagging.SealKey(newID)
	require.Equal(t, newKey, got)
	got, _ = ringOf(t, keys).SealKey(oldID)
	require.Equal(t, oldKey, got)

	require.NoError(t, keys.Find(oldName).Revoke())
	_, ok := ringOf(t, keys).SealKey(oldID)
	require.False(t, ok)
	require.Error(t, keys.Activate(keys.Find(oldName)))
}

func TestSigningKeyNeedsTheAuditKey(t *testing.T) {
	keys, auditKey := newKeys(t)
	old := keys.Active(api.KeySigning).ID
	staged, err := keys.Stage(api.KeySigning)
	require.NoError(t, err)
	require.ErrorContains(t, keys.Activate(staged), "not endorsed")
	require.Len(t, ringOf(t, keys).JWKS().Keys, 1)

	require.NoError(t, endorse(keys, auditKey, staged.ID))
	require.NoError(t, keys.Activate(staged))
	require.Empty(t, keys.Find(old).Secret)
	require.Len(t, ringOf(t, keys).JWKS().Keys, 2, "the retired key stays published")

	other := ed25519.NewKeyFromSeed(secret(4))
	require.Error(t, endorse(keys, other, staged.ID), "a new audit key must endorse every key")
	require.NoError(t, endorse(keys, other, staged.ID, old))
	require.NoError(t, keys.Find(old).Revoke())
	published := ringOf(t, keys).JWKS().Keys
	require.Len(t, published, 1)
	require.True(t, published[0].EndorsedBy(sig.NewSigner(other).Public()))
}
