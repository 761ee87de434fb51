package mac_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/mac"
)

func TestSumIsTheStandardLibrarysHMAC(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for keySize := range 2*sha256.BlockSize + 2 {
		for size := 0; size < 1000; size += 1 + size/8 {
			key, message := make([]byte, keySize), make([]byte, size)
			_, _ = random.Read(key)
			_, _ = random.Read(message)
			want := hmac.New(sha256.New, key)
			want.Write(message)
			require.Equal(t, [sha256.Size]byte(want.Sum(nil)), mac.Sum(key, message))
		}
	}
}

func BenchmarkSum(b *testing.B) {
	b.ReportAllocs()
	for key := make([]byte, 32); b.Loop(); {
		var message [80]byte
		mac.Sum(key, message[:])
	}
}
