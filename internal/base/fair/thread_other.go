//go:build !linux

package fair

import "time"

var started = time.Now()

// threadTime stands in for the thread's CPU time, so waiting in a turn is charged too.
func threadTime() time.Duration { return time.Since(started) }
