//go:build !unix

package coordinator

import "time"

// cpuTime is unknown here, which leaves the pressure to the queues.
func cpuTime() time.Duration { return 0 }
