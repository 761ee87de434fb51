package prover_test

import (
	"crypto"
	"crypto/ed25519"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// slowKey passes simulated time as it signs.
type slowKey struct{ now, takes time.Duration }

func (k *slowKey) Sign(message []byte) [64]byte {
	k.now += k.takes
	return signer.Sign(message)
}

// playSlowKey runs a session with six verifiers, each a trip away, and returns the worst of their bounds.
func playSlowKey(t *testing.T, takes, trip time.Duration) (worst, took time.Duration) {
	t.Helper()
	type flight struct {
		left     time.Duration
		verifier int
		packet   []byte
	}
	var flying []flight
	c, key, sent := challenge(6), &slowKey{takes: takes}, 0
	session, err := prover.NewSession(c, key, func(v int, b []byte) {
		p := reply(t, c.Verifiers[v].ID, b)
		flying = append(flying, flight{key.now, v, p.Append(nil)})
		if wire.Kind(b[1]) == wire.KindAnswer {
			sent++
		}
	})
	require.NoError(t, err)
	session.SigningTakes(takes)
	trips := make([][]time.Duration, len(c.Verifiers))
	for session.Tick(0); !session.Done(); {
		if len(flying) == 0 || flying[0].left+trip > max(key.now, session.Deadline()) {
			key.now = max(key.now, session.Deadline())
			session.Tick(key.now)
			continue
		}
		f := flying[0]
		key.now, flying = max(key.now, f.left+trip), flying[1:]
		session.Receive(key.now, f.verifier, f.packet)
		if wire.Kind(f.packet[1]) == wire.KindProbe {
			trips[f.verifier] = append(trips[f.verifier], key.now-f.left)
		}
	}
	require.Len(t, session.Reports(), 6)
	require.Equal(t, 6*wire.UsualProbes, sent, "no answer is repeated")
	for _, own := range trips {
		slices.Sort(own)
		worst = max(worst, own[1])
	}
	return worst, key.now
}

func TestASlowKeyCostsEachVerifierOneSignature(t *testing.T) {
	for _, takes := range []time.Duration{2 * ms, 10 * ms, 200 * ms} {
		worst, _ := playSlowKey(t, takes, rtt)
		assert.Equal(t, rtt+takes, worst)
	}
}

func TestExchangesOverlapWhileTheKeyIsMostlyIdle(t *testing.T) {
	_, took := playSlowKey(t, 50*time.Microsecond, rtt)
	assert.Less(t, took, clean+ms, "a quick key")
	worst, took := playSlowKey(t, 10*ms, 60*ms)
	assert.Equal(t, 70*ms, worst, "a slow link")
	assert.Less(t, took, 700*ms, "one after another they would take 1,620 ms")
}

// notingKey is slow, and notes the last letter of each message, which ends with its verifier's name.
type notingKey struct {
	crypto.Signer
	order []byte
}

func (k *notingKey) Sign(random io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	time.Sleep(2 * ms)
	k.order = append(k.order, message[len(message)-1])
	return k.Signer.Sign(random, message, opts)
}

func TestASlowKeyTakesWebSocketsInTurnToo(t *testing.T) {
	f := newFleet(t, loopback, func(int, netip.Addr, wire.Packet) (out, back bool) { return false, false })
	for i := range 4 { // The fifth stays far, so that the prover is patient with a busy machine.
		f.challenge.Verifiers[i].ExpectMicros = 1000
	}
	slow := &notingKey{Signer: key}
	reports, err := f.prover.Measure(t.Context(), f.challenge, slow)
	require.NoError(t, err)
	require.Len(t, reports, 5)
	assert.Len(t, slices.Compact(slow.order), 1+5, "the trial, and then each verifier's answers together")
}

type mislabelled struct{ crypto.Signer }

func (mislabelled) Public() crypto.PublicKey { return key.Public() }

func TestASignerOfAnotherKeySpendsNoPass(t *testing.T) {
	c := challenge(1)
	sources := serve(t, c, false)
	_, other, _ := ed25519.GenerateKey(nil)
	_, err := prover.Measure(t.Context(), c, mislabelled{other})
	require.ErrorIs(t, err, prover.ErrBadSigner)
	assert.Empty(t, sources)
}
