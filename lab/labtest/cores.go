package labtest

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	wakeEvery = 5 * time.Millisecond
	// leastStall is as long a stall as voids a verifier's reports.
	leastStall = 50 * time.Millisecond
)

// A Stall is a time in which the machine kept one of the test's cores from a thread that only sleeps.
type Stall struct{ From, To time.Time }

// StallsDuring returns the machine's stalls during a step. It asks no node, so no fault of theirs can excuse itself.
func StallsDuring(tb testing.TB, step func()) (stalls []Stall) {
	tb.Helper()
	var usable unix.CPUSet
	require.NoError(tb, unix.SchedGetaffinity(os.Getpid(), &usable))
	var (
		mu       sync.Mutex
		over     atomic.Bool
		watching sync.WaitGroup
	)
	defer watching.Wait()
	defer over.Store(true)
	began := time.Now()
	for core, left := 0, usable.Count(); left > 0; core++ {
		if !usable.IsSet(core) {
			continue
		}
		left--
		watching.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var own unix.CPUSet
			own.Set(core)
			assert.NoError(tb, unix.SchedSetaffinity(0, &own))
			for last, going := began, true; going; {
				going = !over.Load()
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wakeEvery))), nil) // To wake early does no harm.
				now := time.Now()
				if now.Sub(last) >= leastStall {
					mu.Lock()
					stalls = append(stalls, Stall{last, now})
					mu.Unlock()
				}
				last = now
			}
			assert.NoError(tb, unix.SchedSetaffinity(0, &usable))
		})
	}
	step()
	over.Store(true)
	watching.Wait()
	return stalls
}
