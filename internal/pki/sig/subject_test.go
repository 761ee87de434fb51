package sig_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/sig"
)

// The key and the signature of "sample" in RFC 6979, A.2.5. Its s is the larger of the two.
const (
	sampleX         = "60fed4ba255a9d31c961eb74c6356d68c049b8923b61fa6ce669622e60f29fb6"
	sampleSignature = "efd48b2aacb6a8fd1140dd9cd45e81d69d2c877b56aaf991c34d0ea84eaf3716f7cb1c942d657c41d436c7a1b6e29f65f3e900dbb9aff4064dc4ab2f843acda8"
)

func p256Text(point string) string {
	b, _ := hex.DecodeString(point)
	return "p256:" + base64.RawURLEncoding.EncodeToString(b)
}

func TestAP256SignatureFitsOneKeyAndOneMessage(t *testing.T) {
	signature, _ := hex.DecodeString(sampleSignature)
	var batch sig.Batch
	for _, form := range []string{"03", "02"} {
		key, err := sig.ParseSubjectKey(p256Text(form + sampleX))
		require.NoError(t, err)
		checker, err := key.Checker()
		require.NoError(t, err)
		batch.Add(checker, []byte("sample"), [sig.Size]byte(signature))
		batch.Add(checker, []byte("test"), [sig.Size]byte(signature))
		batch.Add(checker, []byte("sample"), [sig.Size]byte{})
	}
	assert.Equal(t, []bool{true, false, false, false, false, false}, batch.Check())
}

func TestAP256KeyHasOneSpellingAndIsOnTheCurve(t *testing.T) {
	zeros := strings.Repeat("00", 31)
	for _, text := range []string{
		"p256:", p256Text(sampleX), p256Text("00" + sampleX), p256Text("04" + sampleX), p256Text("03"+sampleX) + "\n",
		p256Text("02" + zeros + "00"), p256Text("02" + zeros + "01"), p256Text("02" + strings.Repeat("ff", 32)),
	} {
		_, err := sig.ParseSubjectKey(text)
		assert.ErrorIs(t, err, sig.ErrP256Format, text)
	}
	other, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	_, err = sig.SubjectKeyOf(other.Public())
	assert.ErrorIs(t, err, sig.ErrKeyKind)
}

func TestAnyP256KeySignsForItsText(t *testing.T) {
	for range 500 { // One signature in 128 has a short r or s.
		private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		key, err := sig.SubjectKeyOf(private.Public())
		require.NoError(t, err)
		key, err = sig.ParseSubjectKey(key.String())
		require.NoError(t, err)
		signature, err := key.SignWith(private, []byte("answer"))
		require.NoError(t, err)
		checker, err := key.Checker()
		require.NoError(t, err)
		require.True(t, checker.Check([]byte("answer"), signature))
	}
}
