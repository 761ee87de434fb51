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
	for earlier := ""; ; {
		select {
		case <-stop:
			return
		case <-time.After(3 * time.Second):
		}
		stacks := othersStacks()
		// One look is not enough: a goroutine that helps the garbage collector is not shown as being in fake time.
		if waiter := mutexWaiter(stacks); waiter != "" && stacks == earlier && !strings.Contains(stacks, " [runnable") {
			fmt.Fprintf(os.Stderr, "%s\npanic: fake time cannot pass, since this goroutine waits for a mutex whose holder waits too. "+
				"Hold a channel or a semaphore there instead, or run the test in real time.\n\n%s\n", stacks, waiter)
			os.Exit(2)
		}
		earlier = stacks
	}
}

func othersStacks() string {
	all := make([]byte, 16<<20)
	_, others, _ := strings.Cut(string(all[:runtime.Stack(all, true)]), "\n\n")
	return others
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
