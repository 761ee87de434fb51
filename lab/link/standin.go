package link

import (
	"encoding/binary"

	"regioncheck/internal/protocol/wire"
)

// standIn plays a verifier that another host measures, so that the prover is as patient with the rest as it would be if
// all were here. It sends one probe, and then a report that nobody has signed.
func (c *Call) standIn(verifier int, packet []byte) {
	l := &c.legs[verifier]
	reply := wire.Packet{Kind: wire.KindProbe, Challenge: c.challenge, Number: 1}
	if kind, _, _ := wire.Peek(packet); kind != wire.KindHello {
		reply.Kind, reply.Report = wire.KindReport, wire.Report{Verifier: l.to.ID, Status: wire.Measured, RTT: 2 * l.oneWay, Addr: l.to.UDP.Addr()}.Append(nil)
	}
	var buffer [wire.MaxReport + wire.HeaderSize + 8]byte
	c.line.holdRelaxed(c.now+2*l.oneWay, c, verifier*stops+atProver, binary.NativeEndian.AppendUint64(reply.Append(buffer[:0]), 0))
}
