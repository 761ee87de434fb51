package cheat

// These cheaters attack the exchange itself.

import (
	"context"
	"math"
	"time"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
)

// outside answers as fast as it can.
func (g *game) outside(ctx context.Context) error { return g.measure(ctx, g.Call.Send) }

// delay gives each verifier the round trip that it would see from the disguise, wherever that is the longer one.
func (g *game) delay(ctx context.Context) error {
	waits := make([]time.Duration, len(g.challenge.Verifiers))
	for i, target := range g.challenge.Verifiers {
		waits[i] = g.path.Flight(g.surplusKm(target.ID))
	}
	return g.measure(ctx, func(verifier int, packet []byte) { g.Call.SendAfter(waits[verifier], verifier, packet) })
}

// proxySite is next to the nearest verifier that is inside the region, or at the centre if none is.
func proxySite(r *region.Region, truth geo.Point, fleet *link.Fleet) geo.Point {
	best, bestKm := r.Centre(), math.Inf(1)
	for i := range fleet.Len() {
		at := fleet.At(i).Position
		if km := geo.DistanceKm(at, truth); km < bestKm && r.Contains(at) {
			best, bestKm = at, km
		}
	}
	return best
}

// relay talks through a proxy, which has no key. Most proxies echo nonces at once, in the hope that the verifier
// stops its clock for the echo and takes the signature from the answer that follows.
func (g *game) relay(ctx context.Context) error {
	const silent, stale = 0, 1 // the third manner echoes with a blank signature
	manner := g.rng.IntN(3)
	echoes := [...]uint8{1, 2, wire.MaxProbes}[g.rng.IntN(3)] // an echo may spoil its probe, so some proxies spare the later ones
	var lastSignature [sig.Size]byte
	scratch := make([]byte, 0, wire.MaxPacket)
	g.Call.Via(g.Disguise, func(_ int, packet []byte) []byte {
		p, err := wire.ParsePacket(packet)
		if err != nil || p.Kind != wire.KindProbe || manner == silent || p.Number > echoes {
			return nil
		}
		p.Kind = wire.KindAnswer
		if manner == stale {
			p.Signature = lastSignature
		}
		return p.Append(scratch)
	})
	return g.measure(ctx, func(verifier int, packet []byte) {
		if p, err := wire.ParsePacket(packet); err == nil && p.Kind == wire.KindAnswer {
			lastSignature = p.Signature
		}
		g.Call.Send(verifier, packet)
	})
}

// guess follows each packet with well-signed answers to the probe that the packet will cause, timed to arrive when an
// answer from the disguise would. It answers honestly as well, since one lucky guess needs a second answer beside it.
func (g *game) guess(ctx context.Context) error {
	n := len(g.challenge.Verifiers)
	guesser := &guesser{game: g, waits: make([]time.Duration, n), next: make([]uint8, n)}
	for i, target := range g.challenge.Verifiers {
		guesser.waits[i] = g.path.Flight(g.disguiseKm(target.ID))
	}
	return g.measure(ctx, guesser.send)
}

type guesser struct {
	*game
	waits   []time.Duration
	next    []uint8    // the last probe of each verifier that was guessed at
	newest  wire.Nonce // from any verifier
	scratch [wire.MaxPacket]byte
}

func (g *guesser) send(verifier int, packet []byte) {
	g.Call.Send(verifier, packet)
	sent, err := wire.ParsePacket(packet)
	if err != nil || sent.Number >= wire.MaxProbes || sent.Number < g.next[verifier] {
		return
	}
	g.next[verifier] = sent.Number + 1
	counted := sent.Nonce
	counted[len(counted)-1]++
	// These would be right if nonces were used again, counted up, or shared among verifiers.
	for _, nonce := range [...]wire.Nonce{sent.Nonce, counted, g.newest} {
		p := wire.Packet{Kind: wire.KindAnswer, Challenge: sent.Challenge, Number: sent.Number + 1, Nonce: nonce}
		p.Signature = g.key.Sign(wire.AppendAnswerSigned(g.scratch[:0], p.Challenge, g.challenge.Verifiers[verifier].ID, nonce))
		g.Call.SendAfter(g.waits[verifier], verifier, p.Append(g.scratch[:0]))
	}
	if sent.Kind == wire.KindAnswer {
		g.newest = sent.Nonce
	}
}
