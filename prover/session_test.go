package prover_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

const (
	ms    = time.Millisecond
	rtt   = 5 * ms
	clean = (wire.UsualProbes + 1) * rtt // how long an exchange takes without loss
)

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer = sig.NewSigner(key)
	id     = wire.ChallengeID{1}
)

func challenge(verifiers int) *api.Challenge {
	c := &api.Challenge{ID: id.String(), SubjectKey: signer.Public().String()}
	for i := range verifiers {
		c.Verifiers = append(c.Verifiers, api.Target{
			ID: fmt.Sprint("v", i), Pass: make([]byte, wire.PassSize), ExpectMicros: rtt.Microseconds(), BoundMicros: 25_000,
		})
	}
	return c
}

// reply is a verifier that keeps no state: each packet earns the next one.
func reply(tb testing.TB, verifier string, b []byte) wire.Packet {
	tb.Helper()
	p, err := wire.ParsePacket(b)
	require.NoError(tb, err)
	if p.Kind == wire.KindAnswer {
		require.Equal(tb, wire.Nonce{p.Number}, p.Nonce)
		require.True(tb, ed25519.Verify(key.Public().(ed25519.PublicKey), wire.AppendAnswerSigned(nil, id, verifier, p.Nonce), p.Signature[:]))
	}
	if p.Number < wire.UsualProbes && !p.Stop {
		return wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: p.Number + 1, Nonce: wire.Nonce{p.Number + 1}}
	}
	report := wire.Report{Verifier: verifier, Status: wire.Measured, Addr: loopback}
	return wire.Packet{Kind: wire.KindReport, Challenge: id, Report: report.Append(nil)}
}

// link decides the fate of the nth reply from a verifier: it may change it, and
// returns the delay of each copy that arrives.
type link func(verifier, n int, p *wire.Packet) []time.Duration

// play runs a session in simulated time, and returns how long it took, how many
// reports it got and how many packets it sent.
func play(t *testing.T, verifiers int, link link) (now time.Duration, reports, sent int) {
	t.Helper()
	return playChallenge(t, challenge(verifiers), link)
}

func playChallenge(t *testing.T, c *api.Challenge, link link) (now time.Duration, reports, sent int) {
	t.Helper()
	type flight struct {
		due      time.Duration
		verifier int
		packet   []byte
	}
	var flying []flight
	counts := make([]int, len(c.Verifiers))
	session, err := prover.NewSession(c, signer, func(v int, b []byte) {
		p := reply(t, c.Verifiers[v].ID, b)
		for _, delay := range link(v, counts[v], &p) {
			flying = append(flying, flight{now + delay, v, p.Append(nil)})
		}
		counts[v]++
		sent++
	})
	require.NoError(t, err)
	for session.Tick(0); !session.Done(); {
		slices.SortStableFunc(flying, func(a, b flight) int { return int(a.due - b.due) })
		if len(flying) == 0 || flying[0].due > session.Deadline() {
			now = max(now, session.Deadline())
			session.Tick(now)
			continue
		}
		f := flying[0]
		now, flying = f.due, flying[1:]
		session.Receive(now, f.verifier, f.packet)
	}
	return now, len(session.Reports()), sent
}

// unless is a clean link, but for the replies that are lost.
func unless(lost func(verifier, n int) bool) link {
	return func(v, n int, _ *wire.Packet) []time.Duration {
		if lost(v, n) {
			return nil
		}
		return []time.Duration{rtt}
	}
}

func TestACleanLinkNeedsNoRepeatAndNoWait(t *testing.T) {
	took, reports, sent := play(t, 6, unless(func(int, int) bool { return false }))
	assert.Equal(t, []int{6, 6 * (wire.UsualProbes + 1)}, []int{reports, sent})
	assert.Equal(t, clean, took)
}

func TestTheLastProbeOfALongExchangeIsAnswered(t *testing.T) {
	_, reports, sent := play(t, 1, func(_, n int, p *wire.Packet) []time.Duration {
		if number := uint8(n + 1); number <= wire.MaxProbes {
			*p = wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: number, Nonce: wire.Nonce{number}}
		}
		return []time.Duration{rtt}
	})
	assert.Equal(t, []int{1, wire.MaxProbes + 1}, []int{reports, sent})
}

func TestOneLostPacketCostsLittle(t *testing.T) {
	for lost := range wire.UsualProbes + 1 {
		took, reports, _ := play(t, 6, unless(func(v, n int) bool { return v == 0 && n == lost }))
		assert.Equal(t, 6, reports)
		assert.Less(t, took, clean+rtt+11*ms)
	}
}

func TestASilentVerifierIsLeftSoon(t *testing.T) {
	for from := range wire.UsualProbes + 1 {
		took, reports, _ := play(t, 5, unless(func(v, n int) bool { return v == 0 && n >= from }))
		assert.Equal(t, 4, reports)
		assert.LessOrEqual(t, took, time.Duration(from)*rtt+60*ms)
	}
}

func TestAVerifierThatTheQuorumNeedsIsWaitedForLonger(t *testing.T) {
	_, reports, _ := play(t, 4, unless(func(v, n int) bool { return v == 0 && n < 3 }))
	assert.Equal(t, 4, reports)
	took, reports, _ := play(t, 4, unless(func(v, _ int) bool { return v == 0 }))
	assert.Equal(t, 3, reports)
	assert.LessOrEqual(t, took, 200*ms)
}

func TestNoVerifierAtAllIsGivenUpInASecond(t *testing.T) {
	took, reports, sent := play(t, 6, unless(func(int, int) bool { return true }))
	assert.Zero(t, reports)
	assert.Equal(t, time.Second, took)
	assert.Less(t, sent, 6*10)
}

func TestASlowLinkStillGetsEveryReport(t *testing.T) {
	took, reports, _ := play(t, 6, func(v, _ int, _ *wire.Packet) []time.Duration {
		return []time.Duration{600*ms + time.Duration(v)*ms}
	})
	assert.Equal(t, 6, reports)
	assert.Equal(t, 4*605*ms, took)
}

func TestRandomLossDoesNotSetTheTail(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var times []time.Duration
	all := 0
	for range 300 {
		took, reports, _ := play(t, 6, unless(func(int, int) bool { return random.Float64() < 0.02 }))
		times, all = append(times, took), all+reports
	}
	slices.Sort(times)
	assert.Less(t, times[len(times)*99/100], 70*ms)
	assert.GreaterOrEqual(t, all, 300*6-1)
}

func TestARefusalEndsTheExchangeAtOnce(t *testing.T) {
	took, reports, _ := play(t, 6, func(_, _ int, p *wire.Packet) []time.Duration {
		*p = wire.Packet{Kind: wire.KindRefusal, Challenge: id, Refusal: wire.Busy}
		return []time.Duration{rtt}
	})
	assert.Zero(t, reports)
	assert.Equal(t, rtt, took)
}

func TestDuplicatesAreNotAnswered(t *testing.T) {
	_, reports, sent := play(t, 1, func(int, int, *wire.Packet) []time.Duration { return []time.Duration{rtt, rtt, 2 * rtt} })
	assert.Equal(t, []int{1, wire.UsualProbes + 1}, []int{reports, sent})
}

func TestPacketsForOthersAreIgnored(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Packet){
		"another challenge": func(p *wire.Packet) { p.Challenge[0]++ },
		"another verifier": func(p *wire.Packet) {
			p.Kind, p.Report = wire.KindReport, wire.Report{Verifier: "other", Status: wire.Measured, Addr: loopback}.Append(nil)
		},
	} {
		_, reports, _ := play(t, 1, func(_, _ int, p *wire.Packet) []time.Duration { spoil(p); return []time.Duration{rtt} })
		assert.Zero(t, reports, name)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add((&wire.Packet{Kind: wire.KindProbe, Challenge: id, Number: 3}).Append(nil), int64(0))
	f.Add((&wire.Packet{Kind: wire.KindRefusal, Challenge: id}).Append(nil), int64(-1))
	f.Fuzz(func(t *testing.T, packet []byte, micros int64) {
		c, sent := challenge(1), 0
		c.Verifiers[0].ExpectMicros, c.Verifiers[0].BoundMicros = micros, micros
		session, err := prover.NewSession(c, signer, func(int, []byte) { sent++ })
		require.NoError(t, err)
		session.Tick(0)
		for session.Receive(ms, 0, packet); !session.Done(); session.Tick(session.Deadline()) {
			require.Less(t, sent, 100)
		}
	})
}

func TestPatienceFollowsTheVerifiersAndNotTheRegion(t *testing.T) {
	wait := func(boundMicros int64) time.Duration {
		c := challenge(5)
		for i := range c.Verifiers {
			c.Verifiers[i].BoundMicros = boundMicros
		}
		took, _, _ := playChallenge(t, c, func(verifier, _ int, _ *wire.Packet) []time.Duration {
			return []time.Duration{rtt}[:min(verifier, 1)] // The first is silent.
		})
		return took
	}
	assert.Equal(t, wait(25_000), wait(250_000))
}
