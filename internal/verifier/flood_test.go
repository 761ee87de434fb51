package verifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

func TestAReportLeavesThoughEveryBatchIsFullOfRefusals(t *testing.T) {
	r := newCostlyRig(t)
	c := r.client(ms)
	c.send(c.hello(), 0)
	for at := -4 * ms; at < 60*ms; at += r.SendTime {
		late := r.client(0)
		late.pass.Deadline = 0
		late.send(late.hello(), max(0, at))
	}
	began, sent := r.Now, r.Sent
	var took time.Duration
	r.Sent = func(d stamp.Datagram) {
		sent(d)
		if d.Remote == c.addr {
			took = r.Now - began
		}
	}
	r.run(time.Second)
	assert.Equal(t, wire.Measured, c.report().Status)
	assert.Less(t, took, 40*ms)
}

func TestARepeatThatCrossesARefusalGetsNoOther(t *testing.T) {
	r := newRig(t)
	r.SendTime = 10 * ms
	c := r.client(0)
	c.send(c.hello(), 0)
	c.send(c.hello(), 205*ms)
	r.Pass(200 * ms)
	r.run(time.Second)
	assert.Len(t, c.got, 1)
	assert.Equal(t, wire.Busy, c.last().Refusal)
}
