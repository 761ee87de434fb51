package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"regioncheck/lab/cluster"
)

// TakeCores returns the first n of this process's cores for the node that is measured, and keeps the process and all
// that it starts on the rest, until giveBack is called.
func TakeCores(n int) (taken []int, giveBack func(), _ error) {
	all, err := cluster.UsableCPUs()
	if err != nil {
		return nil, nil, err
	}
	if n < 1 || n >= len(all) {
		return nil, nil, fmt.Errorf("--cores must be at least 1, and leave the driver some of the %d that it may use", len(all))
	}
	// The driver's loops sleep in the kernel, where each keeps one of Go's processors.
	before := runtime.GOMAXPROCS(len(all) - n + 2)
	giveBack = func() {
		runtime.GOMAXPROCS(before)
		_ = cluster.Pin(os.Getpid(), all) // It had them a moment ago.
	}
	return all[:n], giveBack, cluster.Pin(os.Getpid(), all[n:])
}

// CPU adds up the time that running processes have used.
func CPU(pids ...int) (total time.Duration) {
	for _, pid := range pids {
		usage, _ := cluster.ProcessUsage(pid) // A node's death is reported when its cluster stops.
		total += usage.CPU
	}
	return total
}

// Ticks are the machine's time so far: all that it wanted to run, and the part that a virtual machine's host took.
type Ticks struct{ Wanted, Stolen float64 }

// ReadTicks gives zeros where the kernel does not say.
func ReadTicks() Ticks {
	stat, err := os.ReadFile("/proc/stat")
	var user, nice, system, idle, waiting, irq, softIRQ, stolen float64
	_, scanErr := fmt.Fscanf(bytes.NewReader(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
	if errors.Join(err, scanErr) != nil {
		return Ticks{}
	}
	return Ticks{Wanted: user + nice + system + irq + softIRQ + stolen, Stolen: stolen}
}

// StolenSince returns the host's share, in percent.
func (t Ticks) StolenSince(earlier Ticks) float64 {
	return 100 * (t.Stolen - earlier.Stolen) / max(1, t.Wanted-earlier.Wanted)
}

// Quantile sorts the times, and returns the one that a share of them are within. It is 0 if there are none.
func Quantile(times []time.Duration, share float64) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[min(int(share*float64(len(times))), len(times)-1)]
}

// Each divides a time between so many checks, and gives microseconds.
func Each(total time.Duration, count int) float64 {
	return total.Seconds() * 1e6 / float64(max(1, count))
}
