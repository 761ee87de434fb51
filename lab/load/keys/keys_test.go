package keys

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var kinds = map[string]func(name string) Pair{"ed25519": Ed25519, "p256": P256}

func TestKeysMakeOrdinarySignatures(t *testing.T) {
	for kind, named := range kinds {
		assert.Equal(t, named("one"), named("one"), kind)
		assert.NotEqual(t, named("one"), named("two"), kind)
		for size := range 300 {
			key, message := named(fmt.Sprint(size)), make([]byte, size)
			require.Contains(t, key.Subject().String(), kind+":")
			checker, err := key.Subject().Checker()
			require.NoError(t, err)
			signature := key.Signer().Sign(message)
			require.True(t, checker.Check(message, signature), kind)
			require.True(t, key.Form.IsP256() || ed25519.Verify(key.Public, message, signature[:]))
		}
	}
}

func TestASeedsSignerSignsForItsUsualKey(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signature := FromSeed(private.Seed()).Sign([]byte("report"))
	assert.True(t, ed25519.Verify(public, []byte("report"), signature[:]))
}

func BenchmarkKeys(b *testing.B) {
	message := make([]byte, 70)
	for kind, named := range kinds {
		signer := named("one").Signer()
		b.Run(kind+"/sign", func(b *testing.B) {
			for b.Loop() {
				signer.Sign(message)
			}
		})
		b.Run(kind+"/new", func(b *testing.B) {
			for b.Loop() {
				named("one")
			}
		})
	}
}
