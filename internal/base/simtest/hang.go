package simtest

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strings"
	"time"
)

var bubbleState = regexp.MustCompile(`^goroutine \d+ .*\[(.*), synctest bubble`)

// exitOnHang ends the process if fake time can never pass again, and says why. It runs in real time, until stop is closed.
func exitOnHang(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case <-time.After(5 * time.Second):
		}
		stacks := make([]byte, 64<<20)
		stacks = stacks[:runtime.Stack(stacks, true)]
		if waiter := mutexWaiter(string(stacks)); waiter != "" {
			fmt.Fprintf(os.Stderr, "%s\npanic: fake time cannot pass, since this goroutine waits for a mutex whose holder waits too. "+
				"Hold a channel or a semaphore there instead, or run the test in real time.\n\n%s\n", stacks, waiter)
			os.Exit(2)
		}
	}
}

// mutexWaiter returns the stack of a goroutine that waits for a mutex, if no goroutine in fake time can run.
func mutexWaiter(stacks string) (waiter string) {
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		switch state := bubbleState.FindStringSubmatch(stack); {
		case state == nil, strings.Contains(state[1], "(durable)"):
		case strings.Contains(state[1], "Mutex."):
			waiter = stack
		default:
			return ""
		}
	}
	return waiter
}
