package verifier

import (
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// dataProof is the part of an exchange that proves data. Its answers sign a digest of blocks, which the verifier does
// not have. So once the timing is over, it has the prover open the blocks of the two fastest answers.
type dataProof struct {
	commitment dataproof.Commitment
	// answers is nil until the timing is over.
	answers []probe
	demand  wire.Demand
	digests [2]dataproof.Digest
}

// prove makes it a proof of data, if the pass allows one and the hello offers one over UDP. The hello's commitment
// needs no check: the report is signed over it, and counts only for a challenge that names the same.
func (x *exchange) prove(hello *wire.Packet) {
	if !x.pass.Data || x.peer.Stream != 0 {
		return
	}
	if commitment, err := dataproof.Decode(hello.Data); err == nil {
		// Each further probe would be another try for a prover that lacks blocks.
		x.data, x.wanted = &dataProof{commitment: commitment}, 0
	}
}

// opening reports whether the timing is over, and blocks are awaited.
func (x *exchange) opening() bool { return x.data != nil && x.data.answers != nil }

// timing reports whether a probe is outstanding.
func (x *exchange) timing() bool { return !x.ended && !x.opening() }

// finishTiming ends the exchange, or demands its blocks.
func (e *engine) finishTiming(x *exchange, out *outbox) {
	if x.data == nil || e.watch.voids(x.faults) != 0 {
		e.end(x, out)
		return
	}
	answers := x.fastest()
	if len(answers) < 2 {
		e.end(x, out)
		return
	}
	x.data.answers = answers[:2]
	x.data.demand = wire.Demand{Nonces: [2]wire.Nonce{answers[0].nonce, answers[1].nonce}, Missing: 1<<wire.Opened - 1}
	x.sendDemand(out)
}

func (x *exchange) sendDemand(out *outbox) {
	out.send(x.peer, wire.Packet{Kind: wire.KindDemand, Challenge: x.pass.Challenge, Data: x.data.demand.Append(nil)}, false)
}

// takeOpening adds a block to its answer's digest. The last block ends the exchange, and so does a false one.
func (e *engine) takeOpening(p *wire.Packet, from peer, out *outbox) {
	x := e.open[p.Challenge]
	if x == nil || x.ended || x.peer != from || !x.opening() || x.data.demand.Missing&(1<<p.Number) == 0 {
		return
	}
	d, index := x.data, int(p.Number)
	if !d.commitment.Opens(d.demand.Block(d.commitment, index), p.Data) {
		e.end(x, out)
		return
	}
	answer := index / dataproof.Sampled
	d.digests[answer].Add(d.demand.Nonces[answer], index%dataproof.Sampled, (*dataproof.Block)(p.Data))
	if d.demand.Missing &^= 1 << index; d.demand.Missing == 0 {
		e.end(x, out)
	}
}

// checkable returns the answers whose signatures can be checked, fastest first, and the status if they do not do.
func (x *exchange) checkable() ([]probe, wire.Status) {
	switch {
	case x.data == nil:
		return x.fastest(), wire.TooFewAnswers
	case !x.opening():
		return nil, wire.TooFewAnswers
	case x.data.demand.Missing != 0:
		return nil, wire.NoData
	}
	return x.data.answers, wire.NoData
}

// commitment returns what the report is signed over.
func (x *exchange) commitment() *dataproof.Commitment {
	if x.data == nil {
		return nil
	}
	return &x.data.commitment
}
