package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAThinLinkQueuesUpToItsLimitAndThenHoldsSendersBack(t *testing.T) {
	link := thinLink{mbit: 8}
	crossed, room := link.send(0, 1e6)
	assert.Equal(t, time.Second, crossed)
	assert.Negative(t, room)
	crossed, room = link.send(0, 1)
	assert.Equal(t, time.Second+time.Microsecond, crossed, "a small message waits behind a large one")
	assert.Negative(t, room)
	_, room = link.send(0, thinQueueBytes)
	assert.InDelta(t, 1, room.Seconds(), 0.001)
	crossed, _ = link.send(time.Minute, 1e6)
	assert.Equal(t, time.Minute+time.Second, crossed, "idle time is not saved up")
}
