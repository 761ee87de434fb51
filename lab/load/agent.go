package load

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/lab/load/cheat"
	"regioncheck/lab/load/keys"
)

// Machine is an honest prover's key and links, for a caller that gets its own challenges. It is not safe for concurrent use.
type Machine struct {
	keys.Signer
	generator *Generator
	job       job
	// away is the share of its data that takes fetch to get.
	away  float64
	fetch time.Duration
}

// Machine returns the machine of that name, at a position.
func (g *Generator) Machine(name string, at geo.Point) *Machine {
	key := keys.Ed25519(name)
	return &Machine{Signer: key.Signer(), generator: g, job: job{Path: new(g.path(at)), Key: key}}
}

// Public returns the machine's key.
func (m *Machine) Public() sig.PublicKey { return m.job.Key.Subject().Bytes }

// MoveData leaves the machine's key where it is, and puts its data at another position.
func (m *Machine) MoveData(to geo.Point) {
	m.job.Cheater = &cheat.Cheater{Kind: cheat.MovedData, Position: to, Disguise: m.job.path().Position, Slow: m.generator.config.Slow}
	m.job.Path = nil
}

// MoveShare puts a share of the machine's data where it takes so long to fetch.
func (m *Machine) MoveShare(away float64, fetch time.Duration) { m.away, m.fetch = away, fetch }

// reads draws which answers to near verifiers need a block that is away. A near verifier never opens its first probe,
// so a cheater guesses that one at once. All far verifiers' probes are like it, and are granted too.
func (m *Machine) reads() Reads {
	times := make([]time.Duration, api.MaxVerifiers*jobReads)
	for i := range times {
		if rand.Float64() > math.Pow(1-m.away, float64(dataproof.Near.Blocks)) {
			times[i] = m.fetch
		}
	}
	return Reads{Near: times}
}

// Measure is prover.Measure over the link.
func (m *Machine) Measure(ctx context.Context, challenge *api.Challenge) ([][]byte, error) {
	if m.away > 0 {
		m.job.Reads = m.reads()
	}
	result, err := m.generator.lines.play(ctx, challenge, m.job)
	if err != nil {
		return nil, err
	}
	return result.Submissions[0].Reports, nil
}
