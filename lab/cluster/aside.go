package cluster

import "os"

// SetAside moves this process for good, with all that it starts, off n cores, and returns them. If that would leave it
// fewer than three, it does nothing and returns every core.
func SetAside(n int) (cpus []int, apart bool, err error) {
	if cpus, err = UsableCPUs(); err != nil || len(cpus) < n+3 {
		return cpus, false, err
	}
	return cpus[:n], true, Pin(os.Getpid(), cpus[n:])
}
