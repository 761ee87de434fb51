// Without timers.patch, each of these crashes the race detector of Go 1.26, given two cores.
package synctest_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestDueTimersSendAtOnce(t *testing.T) {
	inOneBubble(t, func() { <-time.After(0) })
}

func TestDueTimersCallAtOnce(t *testing.T) {
	inOneBubble(t, func() {
		called := make(chan struct{})
		time.AfterFunc(0, func() { close(called) })
		<-called
	})
}

func inOneBubble(t *testing.T, step func()) {
	t.Helper()
	synctest.Test(t, func(*testing.T) {
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range 10_000 {
					step()
				}
			})
		}
		all.Wait()
	})
}
