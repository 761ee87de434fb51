package link

import (
	"encoding/binary"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/prover"
)

// FallsShort reports whether a verifier's round trip would typically be longer than its target needs.
func (p *Path) FallsShort(v *Verifier, target *api.Target) bool {
	return target.NeededMicros > 0 && p.TypicalRoundTrip(v) > time.Duration(target.NeededMicros)*time.Microsecond
}

// standIn plays a verifier that another host measures, so that the prover treats the rest as it would if all were here.
// It sends two probes, and then a report that nobody has signed. For a spare that takes no time, since nothing waits on one.
func (c *Call) standIn(verifier int, packet []byte) {
	l := &c.legs[verifier]
	sent, _ := wire.ParsePacket(packet) // A hello has no number.
	reply := wire.Packet{Kind: wire.KindProbe, Challenge: c.challenge, Number: sent.Number + 1, Progress: wire.Open}
	if sent.Number == 1 && c.path.FallsShort(&l.to.Verifier, l.target) {
		reply.Progress = wire.Short
	}
	trip := 2 * l.oneWay
	if sent.Number >= 2 || l.target.Spare {
		reply.Kind, reply.Report = wire.KindReport, wire.Report{Verifier: l.to.ID, Status: wire.Measured, RTT: trip, Addr: l.to.UDP.Addr()}.Append(nil)
	}
	if l.target.Spare {
		trip = 0
	}
	var buffer [wire.MaxReport + wire.HeaderSize + 8]byte
	c.line.holdRelaxed(c.now+trip, c, verifier*stops+atProver, binary.NativeEndian.AppendUint64(reply.Append(buffer[:0]), 0))
}

// thrifty signs nothing for a stand-in, which would not look.
type thrifty struct {
	call *Call
	key  prover.Signer
}

func (t *thrifty) Sign(message []byte) (signature [sig.Size]byte) {
	if t.call.imitating {
		return signature
	}
	return t.key.Sign(message)
}
