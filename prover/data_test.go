package prover_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof/dataprooftest"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

var stored = dataprooftest.New(1, 100)

// proving is a session with data, and what it has sent to each verifier.
type proving struct {
	*prover.Session
	sent [3][]wire.Packet
}

func prove(t *testing.T, data prover.Data) *proving {
	t.Helper()
	p := new(proving)
	var err error
	p.Session, err = prover.NewSession(challenge(len(p.sent)), signer, func(v int, b []byte) {
		packet, err := wire.ParsePacket(append([]byte(nil), b...))
		require.NoError(t, err)
		p.sent[v] = append(p.sent[v], packet)
	})
	require.NoError(t, err)
	require.NoError(t, p.Prove(stored.String(), data))
	p.Tick(0)
	return p
}

// give passes on a packet from the first verifier, and returns the replies.
func (p *proving) give(packet wire.Packet) []wire.Packet {
	p.sent[0], packet.Challenge = nil, id
	p.Receive(ms, 0, packet.Append(nil))
	return p.sent[0]
}

func demand(numbers ...uint8) wire.Packet { return wire.Packet{Kind: wire.KindDemand, Data: numbers} }

func TestAProofOfDataServesOneVerifierAtATime(t *testing.T) {
	p := prove(t, stored)
	assert.Equal(t, stored.Append(nil), p.sent[0][0].Data)
	p.give(wire.Packet{Kind: wire.KindProbe, Number: 1, Blocks: 18})
	p.Tick(p.Deadline())
	assert.Empty(t, p.sent[1])

	report := wire.Report{Verifier: "v0", Status: wire.Measured, Addr: loopback}
	p.give(wire.Packet{Kind: wire.KindReport, Report: report.Append(nil)})
	p.Tick(p.Deadline())
	assert.Len(t, p.sent[1], 1)
	assert.Empty(t, p.sent[2])

	p.Tick(p.Deadline())
	assert.Len(t, p.sent[2], 1, "a verifier that is silent holds up no other")
}

func TestAnAnswerThatMayBeCountedGoesTwice(t *testing.T) {
	p := prove(t, stored)
	assert.Len(t, p.give(wire.Packet{Kind: wire.KindProbe, Number: 1, Blocks: 18}), 1)
	second := wire.Packet{Kind: wire.KindProbe, Number: 2, Blocks: 3}
	answers := p.give(second)
	require.Len(t, answers, 2)
	assert.Equal(t, answers[0], answers[1])
	assert.Empty(t, p.give(second), "copies must not breed")
}

func TestEachAnswerEarnsOneDemand(t *testing.T) {
	p := prove(t, stored)
	assert.Empty(t, p.give(demand(1)))
	p.give(wire.Packet{Kind: wire.KindProbe, Number: 1, Blocks: 18})
	assert.Len(t, p.give(demand(1, 2, 1)), 18)
	assert.Empty(t, p.give(demand(1)))

	p.Tick(p.Deadline())
	assert.Equal(t, wire.KindAnswer, p.sent[0][0].Kind)
	again := p.give(demand(1))
	require.Len(t, again, 18)
	assert.True(t, stored.Opens(stored.Pick(wire.Nonce{}, 5), again[5].Data))
}

type changed struct{ prover.Data }

func (changed) AppendOpening(b []byte, _ uint64) ([]byte, error) {
	return append(b, 1), errors.New("changed")
}

func TestABlockThatCannotBeOpenedEndsTheExchangeAtOnce(t *testing.T) {
	p := prove(t, changed{stored})
	p.give(wire.Packet{Kind: wire.KindProbe, Number: 1, Blocks: 18})
	openings := p.give(demand(1))
	require.Len(t, openings, 1)
	assert.Empty(t, openings[0].Data)
}
