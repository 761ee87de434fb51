package load

import (
	"context"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/load/cheat"
)

// Machine is an honest prover's key and links, for a caller that gets its own challenges. It is not safe for concurrent use.
type Machine struct {
	*signer
	generator *Generator
	job       job
}

// Machine returns the machine of that name, at a position.
func (g *Generator) Machine(name string, at geo.Point) *Machine {
	key := newKeyPair(name)
	return &Machine{signer: key.signer(), generator: g, job: job{Path: new(g.path(at)), Key: key}}
}

// Public returns the machine's key.
func (m *Machine) Public() sig.PublicKey { return m.public }

// MoveData leaves the machine's key where it is, and puts its data at another position.
func (m *Machine) MoveData(to geo.Point) {
	m.job.Cheater = &cheat.Cheater{Kind: cheat.MovedData, Position: to, Disguise: m.job.path().Position, Slow: m.generator.config.Slow}
	m.job.Path = nil
}

// Measure is prover.Measure over the link.
func (m *Machine) Measure(ctx context.Context, challenge *api.Challenge) ([][]byte, error) {
	result, err := m.generator.lines.Do(ctx, challenge, m.job)
	if err != nil {
		return nil, err
	}
	return result.Submissions[0].Reports, nil
}
