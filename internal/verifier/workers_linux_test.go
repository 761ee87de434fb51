package verifier

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// Otherwise the prover would have the nonce before the stamp that times it.
func TestARepeatOnAnotherWorkerCannotOvertakeItsProbe(t *testing.T) {
	r := newRig(t)
	c := r.client(ms)
	hello := c.hello()
	take := func() (out outbox) {
		r.Pass(ms)
		r.engine.receive([]stamp.Datagram{{Path: stamp.Path{Remote: c.addr}, Data: hello.Append(nil), At: r.Clock().After}}, &out)
		return out
	}
	first := take()
	require.Len(t, first.packets, 1)
	assert.Empty(t, take().packets)
	r.engine.departed(first.packets)
	assert.Len(t, take().packets, 1)
}

func TestOnlyALastingWaitForACoreAddsWorkers(t *testing.T) {
	var now time.Duration
	l := load{most: 4, workers: 1, cpuTime: func() time.Duration { return now / 10 }}
	after := func(span time.Duration) int {
		for end := now + span; now < end; {
			now, l.worked = now+step, step
			l.advance(now)
		}
		return l.workers
	}
	assert.Equal(t, 1, after(200*ms))
	assert.Equal(t, 2, after(2*lastingMemory))
}

func TestWorkersFollowTheLoad(t *testing.T) {
	l, now := load{most: 4, workers: 1}, time.Duration(0)
	after := func(span time.Duration, cores float64) int {
		for end := now + span; now < end; {
			now, l.worked = now+step, time.Duration(cores*float64(step))
			l.advance(now)
		}
		return l.workers
	}
	assert.Equal(t, 1, after(time.Second, 0.6))
	assert.Equal(t, 3, after(200*ms, 2))
	assert.InDelta(t, 0.5, l.busy(), 0.02)
	assert.Equal(t, 4, after(200*ms, 4))
	assert.Equal(t, 4, after(keepWorkers/2, 0.1))
	assert.Equal(t, 1, after(keepWorkers, 0.1))
}

func TestOnePassBuysOneExchangeWhileWorkersComeAndGo(t *testing.T) {
	t.Parallel()
	// Every worker may be used, however few cores this machine has.
	v := start(t, Config{}, func(v *Verifier) { v.cores.most, v.engine.load.most = mostWorkers, mostWorkers })
	redeals := 0
	redeal := func() {
		v.engine.mu.Lock()
		defer v.engine.mu.Unlock()
		redeals++
		l := &v.engine.load
		l.workers, l.workersUntil = 1+redeals%mostWorkers, never
	}
	var provers sync.WaitGroup
	for range 4 {
		call, elsewhere := dialUDP(t, v.UDPAddr().String()), dialUDP(t, v.UDPAddr().String())
		provers.Go(func() {
			for range 25 {
				report := unstalled(t, v, func(hello wire.Packet) []byte {
					first := converse(t, hello, 2*ms, func(b []byte) []byte { redeal(); return call(b) })
					if len(first) > 0 {
						again, err := wire.ParsePacket(elsewhere(hello.Append(nil)))
						require.NoError(t, err)
						assert.Equal(t, first, again.Report)
					}
					return first
				})
				assert.Greater(t, report.RTT, 1600*time.Microsecond) // Sleep is on a clock that slews
			}
		})
	}
	provers.Wait()
}

func TestMovingToACoreLeavesTheThreadFree(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &before))
	assert.Nil(t, findAffinity(before.Count()-1))
	s := findAffinity(before.Count())
	require.Len(t, s.cores, before.Count())
	for worker := range s.cores {
		s.take(worker)
		require.NoError(t, unix.SchedGetaffinity(0, &after))
		assert.Equal(t, before, after)
	}
}
