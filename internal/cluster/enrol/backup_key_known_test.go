//go:build known

package enrol

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/keyring"
)

func TestKnownAReplacedRecoveryKeyOpensBackupsUntilTheFinish(t *testing.T) {
	before, err := keyring.NewKeys(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	before.Recovery, err = keyring.NewRecoverySecret().Public()
	require.NoError(t, err)
	after := before.Clone()
	after.Recovery, err = keyring.NewRecoverySecret().Public()
	require.NoError(t, err)
	encrypted, err := EncryptChanged(before, after, version.V2)
	require.NoError(t, err)
	known, err := keyring.ReaderKey(before.BackupSecret())
	require.NoError(t, err)
	knowntest.Fails(t, "replaced-recovery-key", func(t require.TestingT) { require.NotEqual(t, known, encrypted.BackupKey) })
}
