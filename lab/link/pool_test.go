package link_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/lab/link"
	"regioncheck/lab/link/linktest"
	"regioncheck/lab/world"
)

type job struct {
	Measure, Collect, Hang bool
	Echo, Failure          string
}

type result struct {
	Reports [][]byte
	Echo    string
	PID     int
}

func TestMain(m *testing.M) {
	link.Serve(func(network *link.Network, o *link.Order, _ []byte) (_ []byte, err error) {
		var j job
		err = json.Unmarshal(o.Job, &j)
		r := result{Echo: j.Echo, PID: os.Getpid()}
		switch {
		case j.Measure:
			r.Reports, _, err = network.Measure(context.Background(), link.Path{Map: world.BestMap(), Position: denver}, &o.Challenge, signer)
		case j.Collect:
			runtime.GC()
		case j.Hang:
			select {}
		case j.Failure != "":
			err = errors.New(j.Failure)
		}
		encoded, _ := json.Marshal(r)
		return encoded, err
	})
	m.Run()
}

func startPool(t *testing.T, config link.PoolConfig) *link.Pool {
	t.Helper()
	config.CPUs = []int{link.AnyCPU, link.AnyCPU}
	pool, err := link.StartPool(config)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func do(pool *link.Pool, challenge *api.Challenge, j job) (r result, _ error) {
	encoded, _ := json.Marshal(j)
	done := make(chan error, 1)
	pool.Give(&link.Order{Challenge: *challenge, Job: encoded}, func(result []byte, err error) {
		if err == nil {
			err = json.Unmarshal(result, &r)
		}
		done <- err
	})
	err := <-done
	return r, err
}

func TestPoolGivesEachJobItsOwnResult(t *testing.T) {
	t.Parallel()
	pool := startPool(t, link.PoolConfig{Fleet: link.NewFleet(nil)})
	var jobs sync.WaitGroup
	for i := range 500 {
		jobs.Go(func() {
			// The longest are more than a pipe holds.
			echo := strings.Repeat(fmt.Sprint(i), 1+i%50/49*30_000)
			r, err := do(pool, &api.Challenge{ID: "c"}, job{Echo: echo, Collect: i%100 == 0})
			assert.NoError(t, err)
			assert.True(t, r.Echo == echo, "job %d", i)
			assert.Contains(t, pool.PIDs(), r.PID)
		})
	}
	jobs.Wait()
	_, err := do(pool, &api.Challenge{ID: "c"}, job{Failure: "no luck"})
	assert.EqualError(t, err, "no luck")
	_, err = do(pool, &api.Challenge{Verifiers: []api.Target{{ID: "stranger"}}}, job{})
	assert.ErrorContains(t, err, "not known")
}

func TestReservesGetOrdersOnlyWhileALineIsBehind(t *testing.T) {
	t.Parallel()
	var usable unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &usable))
	cpu := 0
	for !usable.IsSet(cpu) {
		cpu++
	}
	pool, err := link.StartPool(link.PoolConfig{Fleet: link.NewFleet(nil), CPUs: []int{cpu}})
	require.NoError(t, err)
	defer pool.Close()
	usual := pool.PIDs()[0]
	for range 100 {
		r, err := do(pool, new(api.Challenge), job{})
		require.NoError(t, err)
		require.Equal(t, usual, r.PID)
	}

	require.NoError(t, syscall.Kill(usual, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(usual, syscall.SIGCONT) }()
	for range 1000 { // It may still answer a few.
		pool.Give(&link.Order{Job: []byte("{}")}, func([]byte, error) {})
	}
	answered := make(chan struct{}, 1)
	require.Eventually(t, func() bool {
		pool.Give(&link.Order{Job: []byte("{}")}, func([]byte, error) {
			select {
			case answered <- struct{}{}:
			default:
			}
		})
		return len(answered) > 0
	}, time.Minute, 10*time.Millisecond)
}

func TestPoolFollowsCuts(t *testing.T) {
	t.Parallel()
	cluster := linktest.Start(t)
	cluster.Fleet.SetCut("slc-1", true)
	source := netip.MustParseAddr("127.0.9.99")
	pool := startPool(t, link.PoolConfig{Fleet: cluster.Fleet, SourceIP: source})
	for _, want := range []int{4, 5} {
		var challenge *api.Challenge
		var r result
		var err error
		cluster.Undisturbed(func() {
			challenge = cluster.Challenge(ask)
			r, err = do(pool, challenge, job{Measure: true})
		})
		require.NoError(t, err)
		assert.Len(t, r.Reports, want)
		for _, m := range cluster.Judge(api.Submission{Token: challenge.Token, Reports: r.Reports}).Evidence.Measurements {
			assert.Equal(t, source.String(), m.Address)
		}
		cluster.Fleet.SetCut("slc-1", false)
	}
}

func TestPoolReportsALineThatDiesOrCannotStart(t *testing.T) {
	t.Parallel()
	pool := startPool(t, link.PoolConfig{Fleet: link.NewFleet(nil)})
	for _, pid := range pool.PIDs() {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	_, err := do(pool, &api.Challenge{ID: "c"}, job{Hang: true})
	require.ErrorContains(t, err, "killed")

	_, err = link.StartPool(link.PoolConfig{Fleet: link.NewFleet(nil), CPUs: []int{link.AnyCPU}, SourceIP: netip.IPv6Loopback()})
	require.ErrorContains(t, err, "not an IPv4 address")
}
