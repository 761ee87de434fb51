package link

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// Network carries many provers' calls on one line and one socket. It is safe for concurrent use.
type Network struct {
	*shared
	// A browser gets a Network of its own, with its connection to each verifier of its challenge.
	streams    []*stream
	connecting time.Duration
}

// shared is what all of a line's provers have in common.
type shared struct {
	fleet *Fleet
	line  *line

	// The line owns these.
	socket    *socket
	calls     map[wire.ChallengeID]*Call
	prepared  map[uint64]*prepared // by a browser's Slip
	past      []past               // by a verifier's index
	returning bool                 // some browser has returned
}

func newNetwork(fleet *Fleet, l *line) *Network {
	return &Network{shared: &shared{
		fleet: fleet, line: l, calls: map[wire.ChallengeID]*Call{}, prepared: map[uint64]*prepared{}, past: make([]past, fleet.Len()),
	}}
}

// Connecting returns how long a browser waited for its handshakes.
func (n *Network) Connecting() time.Duration { return n.connecting }

// NewNetwork starts a network within this process. Under load, a Pool is more punctual.
func NewNetwork(fleet *Fleet) (*Network, error) { return NewNetworkFrom(fleet, netip.Addr{}) }

// NewNetworkFrom is NewNetwork for provers whom verifiers see at that address.
func NewNetworkFrom(fleet *Fleet, source netip.Addr) (*Network, error) {
	l, err := startLine()
	if err != nil {
		return nil, err
	}
	n := newNetwork(fleet, l)
	if err := l.call(func() error { return n.listen(source) }); err != nil {
		l.close()
		return nil, err
	}
	return n, nil
}

func (n *Network) listen(source netip.Addr) (err error) {
	n.socket, err = n.line.listen(netip.AddrPortFrom(cmp.Or(source, netip.IPv4Unspecified()), 0), n.receive)
	return err
}

// Fleet returns the verifiers that the network reaches.
func (n *Network) Fleet() *Fleet { return n.fleet }

// Close stops the line. Calls that are running end with an error.
func (n *Network) Close() { n.line.close() }

// Dial prepares a call from the prover on a path to a challenge's verifiers.
func (n *Network) Dial(path Path, challenge *api.Challenge) (*Call, error) {
	id, err := wire.ParseChallengeID(challenge.ID)
	if err != nil {
		return nil, err
	}
	c := &Call{
		network: n, line: n.line, path: path, challenge: id,
		legs: make([]leg, len(challenge.Verifiers)), timer: never,
	}
	// The challenge makes each of one prover's calls meet different jitter and loss.
	c.random.Seed(path.Seed, hashName(challenge.ID))
	c.rng = rand.New(&c.random)
	for i, target := range challenge.Verifiers {
		m, err := n.fleet.member(target.ID)
		if err != nil {
			return nil, err
		}
		c.legs[i] = leg{to: m, target: &challenge.Verifiers[i], oneWay: path.oneWay(m)}
	}
	return c, nil
}

// Measure is prover.Measure for an honest prover on a path. It also returns the call, for its Record.
func (n *Network) Measure(ctx context.Context, path Path, challenge *api.Challenge, key prover.Signer) ([][]byte, *Call, error) {
	call, err := n.Dial(path, challenge)
	if err != nil {
		return nil, nil, err
	}
	session, err := prover.NewSession(challenge, &thrifty{call, key}, func(verifier int, packet []byte) {
		call.SendAfter(path.Signing(), verifier, packet)
	})
	if err != nil {
		return nil, nil, err
	}
	if n.streams != nil {
		session.WaitAtLeast(browserPatience)
	}
	if err := call.Run(ctx, session); err != nil {
		return nil, nil, err
	}
	return session.Reports(), call, nil
}

func (n *Network) receive(packet []byte, from netip.AddrPort, arrived Time) {
	if kind, challenge, ok := wire.Peek(packet); ok {
		if c := n.calls[challenge]; c != nil {
			c.arrive(kind, packet, from, arrived)
		}
	}
}
