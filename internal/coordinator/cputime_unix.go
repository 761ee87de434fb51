//go:build unix

package coordinator

import (
	"syscall"
	"time"
)

// cpuTime is what this process has used. The runtime's own figure moves only at a collection.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
