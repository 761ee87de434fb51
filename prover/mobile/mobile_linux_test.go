package mobile_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/prover/mobile"
)

const signingTime = 3 * time.Millisecond

// keystore signs as a phone's does.
type keystore struct {
	key  crypto.Signer
	hash crypto.Hash
}

func (k keystore) Sign(message []byte) ([]byte, error) {
	time.Sleep(signingTime)
	return crypto.SignMessage(k.key, rand.Reader, message, k.hash)
}

func (k keystore) prover(t *testing.T) *mobile.Prover {
	t.Helper()
	public, err := x509.MarshalPKIXPublicKey(k.key.Public())
	require.NoError(t, err)
	p, err := mobile.NewProver(public, k)
	require.NoError(t, err)
	clear(public)
	return p
}

func TestAnAppsKeyIsTimedWithItsSigningAndVerifiedOffline(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{})
	backend := lab.As(lab.APIKeys[sandbox.Tenant])
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	_, edwards, _ := ed25519.GenerateKey(nil)
	for _, p := range []*mobile.Prover{keystore{p256, crypto.SHA256}.prover(t), keystore{key: edwards}.prover(t)} {
		// On a busy machine verifiers stall, and rightly void their reports.
		require.EventuallyWithT(t, func(try *assert.CollectT) {
			challenge, err := backend.Challenge(t.Context(), api.Ask{Region: "US-CO", Subject: rand.Text(), SubjectKey: p.SubjectKey()})
			require.NoError(try, err)
			text, _ := json.Marshal(challenge)
			reports, err := p.Measure(string(text), 0)
			require.NoError(try, err)
			submission := api.Submission{Token: challenge.Token, WithEvidence: true}
			require.NoError(try, json.Unmarshal([]byte(reports), &submission.Reports))
			verdict, err := backend.Submit(t.Context(), submission)
			require.NoError(try, err)
			measured := 0
			for _, m := range verdict.Evidence.Measurements {
				if m.RTTMicros > 0 {
					assert.GreaterOrEqual(t, m.RTTMicros, signingTime.Microseconds())
					measured++
				}
			}
			assert.GreaterOrEqual(try, measured, 2)
		}, time.Minute, 50*time.Millisecond)
	}
	export := filepath.Join(t.TempDir(), "all.jsonl")
	for _, args := range [][]string{{"audit", "export", export}, {"verify", export, "--lab", "--key", lab.AuditKey}} {
		out, err := lab.Command(lab.Env(lab.APIKeys[sandbox.Tenant]), args...).CombinedOutput()
		require.NoError(t, err, string(out))
	}
}

func TestBothPlatformsFormsNameOneKey(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	point, _ := key.PublicKey.Bytes()
	p, err := mobile.NewProver(point, keystore{})
	require.NoError(t, err)
	assert.Equal(t, keystore{key: key}.prover(t).SubjectKey(), p.SubjectKey())
	_, err = mobile.NewProver(point, nil)
	assert.ErrorContains(t, err, "needs a signer")
}

func TestBadInputIsAnErrorAndNoCrash(t *testing.T) {
	for _, bad := range [][]byte{nil, {4}, make([]byte, 65)} {
		_, err := mobile.NewProver(bad, keystore{})
		assert.ErrorContains(t, err, "read the public key")
		_, err = mobile.FromSeed(bad)
		assert.ErrorContains(t, err, "32 bytes")
	}
	p, err := mobile.FromSeed(make([]byte, 32))
	require.NoError(t, err)
	for want, text := range map[string]string{"read the challenge": "{", "different key": "null", "over the limit": strings.Repeat(" ", 1<<17)} {
		_, err := p.Measure(text, 0)
		assert.ErrorContains(t, err, want)
	}
}
