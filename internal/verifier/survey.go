package verifier

import (
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// Probe lets a peer time this verifier's key, as if it were a subject's, and
// returns the peer's report or nil.
func (c *Cell) Probe(ctx context.Context, order beat.Order) []byte {
	const trips = wire.UsualProbes + 2 // the hello, the probes and one repeat
	ctx, cancel := context.WithTimeout(ctx, trips*order.Patience+time.Second)
	defer cancel()
	reports, err := prover.Prover{SourceIP: c.verifier.cfg.SourceIP}.Measure(ctx, &api.Challenge{
		ID:         order.Challenge.String(),
		SubjectKey: c.account.signer.Public().String(),
		Verifiers: []api.Target{{
			ID: order.Peer, UDP: order.UDP, Pass: order.Pass,
			ExpectMicros: order.Expect.Microseconds(), BoundMicros: order.Patience.Microseconds(),
		}},
	}, c.key)
	if len(reports) == 0 {
		c.verifier.cfg.Log.Debug("a peer gave no report", "peer", order.Peer, "error", err)
		return nil
	}
	return reports[0]
}
