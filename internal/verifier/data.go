package verifier

import (
	"slices"
	"time"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// dataProof is the part of an exchange that proves data. Its answers sign a digest of blocks, which the verifier does
// not have. So once the timing is over, it has the prover open the blocks of the answers that count.
type dataProof struct {
	dataproof.Sampling
	commitment dataproof.Commitment
	// limit is zero unless slow answers are counted.
	limit time.Duration
	slow  uint8
	// answers are those that count, and all others within the limit, fastest first. It is nil until the timing is over.
	answers []probe
	digests []dataproof.Digest
	missing []uint32 // for each of them, a bit for each block that has not come
}

// A verifier is near if the first round trip is at most this part of the budget for probes: 4 ms, or 400 km.
const nearShare = 5

// choose settles the sampling after the first probe, which is as for a far verifier.
func (d *dataProof) choose(firstTrip, budget time.Duration) {
	if firstTrip <= budget/nearShare {
		d.Sampling = dataproof.Near
	}
}

// prove makes it a proof of data, if the pass allows one and the hello offers one over UDP. The hello's commitment
// needs no check: the report is signed over it, and counts only for a challenge that names the same.
func (x *exchange) prove(hello *wire.Packet) {
	if !x.pass.Data || x.peer.Stream != 0 {
		return
	}
	if commitment, err := dataproof.Decode(hello.Data); err == nil {
		x.data, x.wanted = &dataProof{Sampling: dataproof.Far, commitment: commitment}, uint8(dataproof.Far.Probes)
		if x.pass.Count {
			x.data.limit = x.pass.Needed
		}
	}
}

func (d *dataProof) inTime(answer probe) bool { return d.limit > 0 && answer.trip() <= d.limit }

// count counts the slow answers, and returns how many must be opened. Every one that is in time must be, or a prover
// could send a quick guess for a block that it lacks. The first probe finds the disk idle, and is not counted.
func (d *dataProof) count(fastestFirst []probe) (opened int) {
	if d.slow = uint8(d.Probes); d.Sampling == dataproof.Far {
		d.slow--
	}
	for ; opened < len(fastestFirst) && d.inTime(fastestFirst[opened]); opened++ {
		if fastestFirst[opened].number > 1 {
			d.slow--
		}
	}
	return max(opened, d.Counted)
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
	d := x.data
	if d.Sampling == dataproof.Near {
		answers = slices.DeleteFunc(answers, func(p probe) bool { return p.number == 1 })
	}
	if len(answers) < d.Counted {
		e.end(x, out)
		return
	}
	d.answers = answers[:d.count(answers)]
	d.digests, d.missing = make([]dataproof.Digest, len(d.answers)), slices.Repeat([]uint32{1<<d.Blocks - 1}, len(d.answers))
	x.sendDemand(out)
}

func (x *exchange) sendDemand(out *outbox) {
	demand := wire.Packet{Kind: wire.KindDemand, Challenge: x.pass.Challenge}
	for i, answer := range x.data.answers {
		if x.data.missing[i] != 0 {
			demand.Data = append(demand.Data, answer.number)
		}
	}
	out.send(x.peer, demand, false)
}

func (d *dataProof) opened() bool { return slices.Max(d.missing) == 0 }

// takeOpening adds a block to its answer's digest. The last block ends the exchange, and so does a false one.
func (e *engine) takeOpening(p *wire.Packet, from peer, out *outbox) {
	x := e.exchangeWith(from, p.Challenge)
	if x == nil || x.ended || !x.opening() {
		return
	}
	d := x.data
	i := slices.IndexFunc(d.answers, func(answer probe) bool { return answer.number == p.Number })
	if i < 0 || d.missing[i]>>p.Place&1 == 0 {
		return
	}
	nonce, place := d.answers[i].nonce, int(p.Place)
	if !d.commitment.Opens(d.commitment.Pick(nonce, place), p.Data) {
		e.end(x, out)
		return
	}
	d.digests[i].Add(nonce, place, (*dataproof.Block)(p.Data))
	if d.missing[i] &^= 1 << place; d.opened() {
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
	case !x.data.opened():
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
