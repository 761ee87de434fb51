package dataset

import (
	"context"
	"math/rand/v2"
	"time"

	"regioncheck/internal/protocol/dataproof"
)

// Time returns how long the data's part in each of so many answers takes. A disk that has just been idle answers more
// slowly than a busy one, so before each it waits with its core awake, as a prover does for a probe.
func (d *Dataset) Time(ctx context.Context, answers int, sampling dataproof.Sampling) ([]time.Duration, error) {
	const roundTrip = 200 * time.Microsecond
	times := make([]time.Duration, answers)
	var sample dataproof.Sample
	for i := range times {
		for paused := time.Now(); time.Since(paused) < roundTrip; {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
		}
		var nonce [16]byte
		for n := range nonce {
			nonce[n] = byte(rand.Uint32())
		}
		began := time.Now()
		if _, err := sample.Digest(d.Commitment, nonce, sampling.Blocks, d.Read); err != nil {
			return nil, err
		}
		times[i] = time.Since(began)
	}
	return times, nil
}
