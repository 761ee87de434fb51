package verifier

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"time"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// peer is where an exchange's probes go, and the only source of its answers. Two connections
// never share an exchange, or one could fetch a nonce that the other had yet to time.
type peer = stamp.Path

// A browser answers sooner as its threads and caches warm up, so its hello asks for many probes. A verifier whose
// load is under spareLoad makes those, and those for a marginal proof, that end within the budget.
const spareLoad = 0.5

// exchange is what one pass buys: probes one after another, then a report.
// Once it has ended it belongs to whoever settles it, and nobody else changes it.
type exchange struct {
	account  *account
	pass     wire.Pass
	peer     peer
	began    time.Duration
	faults   faults     // when it began
	wanted   uint8      // probes, by the hello, if there was time to spare
	spare    bool       // there was
	tell     bool       // the prover wants the status on each probe
	mayCarry bool       // the pass and the prover both allow an unchecked report
	carry    bool       // and it has ended while the verifier was behind
	data     *dataProof // nil if only the key is proven

	tcpMicros uint32 // if the pass asks for it
	probes    []probe
	drawn     stamp.Reading // from before the outstanding probe left
	progress  wire.Progress // as the outstanding probe tells it
	answered  int           // the probe with this index is the one outstanding
	ended     bool
	// silent marks one that ran out of time. Nobody has just asked for its
	// report, so that is kept and not sent.
	silent  bool
	outcome outcome
	carried wire.Carried // if the outcome is wire.Unchecked
}

// probe is one nonce and the first answer that repeated it. A later answer is
// never looked at, so a time and a signature always come from the same packet.
type probe struct {
	nonce         wire.Nonce
	left, arrived time.Duration
	lost          time.Duration // by the raw clock meanwhile, against the wall clock or the cycle counter
	signature     [sig.Size]byte
	number        uint8
	sent          bool // its first copy has been written
	stamped       bool // left is the kernel's stamp
}

// trip is the longest of the clocks' counts. A time daemon corrects only the wall clock for a slow counter, but may
// also slow it down.
func (p *probe) trip() time.Duration { return p.arrived - p.left + p.lost }

// outcome is what is remembered of an exchange until its pass expires. It holds
// no pointer, so the collector never walks the table of them.
type outcome struct {
	rtt, limit time.Duration
	addr       [16]byte
	signature  [sig.Size]byte
	tcpMicros  uint32
	status     wire.Status
	// reachable says that the address answered a probe, and so was not forged.
	reachable bool
	data      bool // it was a proof of data
	slow      uint8
}

func (o *outcome) report(verifier string, run uint64, carried *wire.Carried) wire.Report {
	if o.status != wire.Unchecked {
		carried = nil
	}
	return wire.Report{
		Verifier: verifier, Run: run, Status: o.status, RTT: o.rtt, Data: o.data, Limit: o.limit, Slow: o.slow,
		Addr: netip.AddrFrom16(o.addr).Unmap(), Signature: o.signature, Carried: carried, TCP: time.Duration(o.tcpMicros) * time.Microsecond,
	}
}

// draw makes the next probe, which cannot leave before now.
func (x *exchange) draw(now stamp.Reading) {
	x.probes = append(x.probes, probe{})
	p := &x.probes[x.answered]
	_, _ = rand.Read(p.nonce[:]) // never fails
	p.number = uint8(len(x.probes))
	p.left = now.After
	x.drawn = now
}

// enough reports whether to stop probing. A third round trip can lower the
// second fastest only as far as the faster of the first two. Further probes
// are made while they should end within the budget.
func (x *exchange) enough(agreement, budget time.Duration) bool {
	if x.data != nil && x.data.Sampling == dataproof.Near {
		return x.answered > dataproof.Near.Probes // the first was not one of them
	}
	if x.data != nil && x.answered >= x.data.Probes {
		return true // a further probe would be another try for a prover that lacks blocks, and could make up for a slow answer
	}
	if x.data != nil && slices.ContainsFunc(x.probes[:x.answered], x.data.inTime) {
		return false // each probe that it is spared would count as slow
	}
	if (x.marginal(agreement) || x.answered < int(x.wanted)) && x.fits(budget) {
		return false
	}
	if x.spare && x.hasWideGap() && x.fits(gapBudget) && x.answered < wire.MaxWanted {
		return false
	}
	return x.answered >= wire.UsualProbes || x.answered == 2 && (x.probes[0].trip()-x.probes[1].trip()).Abs() <= agreement
}

// marginal reports whether more probes may decide a verdict. Those after wire.MaxProbes take only a few microseconds
// off the bound, and so are made only within a sixth of the agreement.
func (x *exchange) marginal(agreement time.Duration) bool {
	switch {
	case !x.spare || x.pass.Needed == 0 || x.answered >= wire.MaxClose:
		return false
	case x.answered >= wire.MaxProbes:
		return x.compare(agreement/6, agreement/6) == wire.Open
	}
	return x.status(agreement) == wire.Open
}

func (x *exchange) status(agreement time.Duration) wire.Progress {
	if x.pass.Patience > 0 { // Its report says when it has had enough.
		return wire.Open
	}
	return x.compare(agreement/2, agreement*2/3)
}

// fastestTwo gives never for a round trip that has not been made.
func (x *exchange) fastestTwo() (fastest, second time.Duration) {
	fastest, second = never, never
	for i := range x.answered {
		trip := x.probes[i].trip()
		fastest, second = min(fastest, trip), min(second, max(fastest, trip))
	}
	return fastest, second
}

// compare says whether the bound is so far under the round trip that the pass needs, or the fastest answer so far over it.
func (x *exchange) compare(under, over time.Duration) wire.Progress {
	fastest, second := x.fastestTwo()
	switch {
	case x.answered >= 2 && (x.pass.Needed == 0 || second <= x.pass.Needed-under):
		return wire.Enough
	case x.answered == 0 || x.pass.Needed == 0 || fastest < x.pass.Needed+over:
		return wire.Open
	}
	return wire.Short
}

// stopped reports whether the prover has validly asked for no more probes. It gains nothing by that: the bound can only
// fall with more answers. In a proof of data it would choose which answers count.
func (x *exchange) stopped(answer *wire.Packet) bool {
	return answer.Stop && x.answered >= 2 && x.data == nil
}

// over reports whether that answer is the last.
func (x *exchange) over(answer *wire.Packet, agreement, budget time.Duration) bool {
	if x.patient() {
		return x.enoughPatience(budget, x.stopped(answer))
	}
	return x.stopped(answer) || x.enough(agreement, budget)
}

// outstanding returns the probe that waits for its answer.
func (x *exchange) outstanding() wire.Packet {
	p := wire.Packet{
		Kind: wire.KindProbe, Challenge: x.pass.Challenge,
		Progress: x.progress, Number: uint8(x.answered + 1), Nonce: x.probes[x.answered].nonce,
	}
	if x.data != nil {
		p.Blocks = uint8(x.data.Blocks)
	}
	return p
}

// repeat sends the outstanding probe again, unless the request for it crossed
// the first copy. The time still runs from that copy, which the prover may have
// had all along. So a second copy must never overtake it from another worker.
func (x *exchange) repeat(asked time.Duration, out *outbox) {
	if p := &x.probes[x.answered]; p.sent && asked >= p.left {
		out.send(x.peer, x.outstanding(), false)
	}
}
