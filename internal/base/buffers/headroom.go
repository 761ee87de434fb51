package buffers

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// ampleHeadroom makes collections rare at any rate of garbage that a few cores can make.
const ampleHeadroom = 96 << 20

// PaceByScanning sets GOGC to percent, and lowers it after each collection if the heap is mostly without pointers. Such memory
// costs the collector nothing, so there is no reason to leave room for garbage in proportion to it.
func PaceByScanning(percent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	var pace func(last int)
	pace = func(last int) {
		metrics.Read(samples)
		next := scanningPercent(percent, samples[0].Value.Uint64(), samples[1].Value.Uint64())
		if next != last {
			debug.SetGCPercent(next)
		}
		runtime.AddCleanup(new(*byte), pace, next)
	}
	pace(0)
}

func scanningPercent(percent int, live, scanned uint64) int {
	const step = 10 // Each change stops the world.
	headroom := max(ampleHeadroom, scanned*uint64(percent)/100)
	return min(percent, int(100*headroom/max(live, 1))/step*step+step)
}
