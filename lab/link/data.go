package link

import (
	"context"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/dataproof/dataprooftest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// Data returns what every emulated server stores. It is in memory, since a line cannot wait for a disk.
var Data = sync.OnceValue(func() *dataprooftest.Memory { return dataprooftest.New(0, 4096) })

// Prove runs the honest protocol on a call, with the prover's own way of sending, and returns its reports. If the
// challenge asks for Data, read says how long each answer's blocks take to come. The ignored verifiers hear nothing.
func (c *Call) Prove(ctx context.Context, challenge *api.Challenge, key prover.Signer, read func(blocks int) time.Duration,
	send func(wait time.Duration, verifier int, packet []byte), ignored ...int,
) ([][]byte, error) {
	p := &readingProver{Memory: Data(), read: read, waits: make([]time.Duration, len(challenge.Verifiers))}
	var err error
	p.Session, err = prover.NewSession(challenge, key, func(verifier int, packet []byte) {
		if kind, _, _ := wire.Peek(packet); kind == wire.KindAnswer {
			send(p.waits[verifier], verifier, packet)
		} else {
			send(0, verifier, packet)
		}
	})
	if err == nil && challenge.Data != "" {
		err = p.Prove(challenge.Data, p)
	}
	if err != nil {
		return nil, err
	}
	for _, verifier := range ignored {
		p.Leave(verifier)
	}
	if err := c.Run(ctx, p); err != nil {
		return nil, err
	}
	return p.Reports(), nil
}

// readingProver is a session whose reads take emulated time.
type readingProver struct {
	*prover.Session
	*dataprooftest.Memory
	read func(blocks int) time.Duration

	now, busyUntil time.Duration
	verifier       int             // whose packet is being served
	waits          []time.Duration // of each verifier's last answer
}

func (p *readingProver) Receive(now time.Duration, verifier int, packet []byte) {
	p.now, p.verifier = now, verifier
	p.Session.Receive(now, verifier, packet)
}

func (p *readingProver) Read(numbers []uint64, into []dataproof.Block) error {
	p.waits[p.verifier] = p.read(len(numbers))
	p.busyUntil = p.now + p.waits[p.verifier]
	return p.Memory.Read(numbers, into)
}

// Deadline waits for the read, as a real prover does.
func (p *readingProver) Deadline() time.Duration { return max(p.Session.Deadline(), p.busyUntil) }
