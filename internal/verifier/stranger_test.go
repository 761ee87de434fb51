package verifier

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// overStream hands the engine a browser's message, which the kernel stamped so long ago.
func (r *rig) overStream(message []byte, age time.Duration) *outbox {
	out := new(outbox)
	from := stamp.Path{Remote: netip.MustParseAddrPort("192.0.2.1:4000"), Stream: 1}
	r.engine.receive([]stamp.Datagram{{Path: from, Data: message, At: r.Clock().After - age}}, out)
	return out
}

func TestAMessageThatItsSenderHeldBackIsNoStall(t *testing.T) {
	r := newRig(t)
	c := r.client(10 * ms)
	requireMeasured(t, 10*ms, c.measure())
	hello, answer := c.hello(), c.answer(c.got[0])
	for _, message := range [][]byte{{'x'}, hello.Append(nil), answer.Append(nil)} {
		for idle := 7 * ms; idle < 2*glanceEvery; idle += 7 * ms {
			r.run(idle)
			r.overStream(message, time.Second)
		}
	}
	assert.Zero(t, r.status().StalledUntil)
}

func TestABrowsersAnswerThatWaitsShowsAStall(t *testing.T) {
	r := newRig(t)
	c := r.client(0)
	hello := c.hello()
	probe, err := wire.ParsePacket(r.overStream(hello.Append(nil), 0).packets[0].Data)
	require.NoError(t, err)
	answer := c.answer(probe)
	r.Pass(stallLimit + 2*ms)
	r.overStream(answer.Append(nil), stallLimit+ms)
	assert.NotZero(t, r.status().StalledUntil)
}

func TestACheckedReportIsNoUseForAFlood(t *testing.T) {
	r := newRig(t)
	c := r.client(ms)
	report := c.measure()
	c.bytesSent, c.bytesGot, c.got = 0, 0, nil
	for range 100 {
		c.send(wire.Packet{Kind: wire.KindAnswer, Challenge: c.pass.Challenge, Number: 1}, 0)
		r.run(10 * ms)
	}
	assert.Len(t, c.got, mostSends)
	assert.Less(t, c.bytesGot, c.bytesSent)
	c.got = nil
	assert.Equal(t, report, c.measure(), "a hello is longer than the report, and still gets it")
}
