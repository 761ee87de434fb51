package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/check/history"
)

func TestARecordSaysWhereTheTimeWent(t *testing.T) {
	const ms = time.Millisecond
	c := &Call{legs: []leg{{to: new(member), oneWay: ms}}}
	l := &c.legs[0]
	packet := func(kind wire.Kind) []byte { return (&wire.Packet{Kind: kind, Number: 1}).Append(nil) }
	// The first hello is lost, which costs 10 ms. The line is 1 ms late twice, and the verifier takes 3 and 4 ms.
	l.noteSent(nil, 11*ms, 12*ms)
	l.noteArrival(wire.KindProbe, 15*ms)
	l.noteDelivered(packet(wire.KindProbe), 15*ms)
	l.noteSent(packet(wire.KindAnswer), 17*ms, 18*ms)
	l.noteArrival(wire.KindReport, 22*ms)
	l.reported = true
	c.now = 23 * ms

	var check history.Check
	c.Record(&check, 0)
	assert.Equal(t, []float64{4, 7, 10}, []float64{check.FlightMs, check.VerifierMs, check.ProverMs})
}
