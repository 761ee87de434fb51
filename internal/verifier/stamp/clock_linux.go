package stamp

import (
	"os"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SystemClock returns the machine's clocks, with the raw one counted from now.
func SystemClock() Clock {
	start, countsCycles := raw(), countersAgree()
	return func() Reading {
		// An interrupt in the middle of a reading would lengthen the round trips
		// near it, so a wide reading is taken again.
		const wide, tries = 3 * time.Microsecond, 3
		for try := 1; ; try++ {
			var r Reading
			r.Before = raw() - start
			r.Wall = time.Duration(time.Now().UnixNano())
			if countsCycles {
				r.Cycles = cycles()
			}
			r.After = raw() - start
			if r.After-r.Before < wide || try == tries {
				return r
			}
		}
	}
}

// countersAgree reports whether the kernel has found all cores' cycle counters in step. It offers them as a clock source only then.
var countersAgree = sync.OnceValue(func() bool {
	offered, err := os.ReadFile("/sys/devices/system/clocksource/clocksource0/available_clocksource")
	return err == nil && slices.Contains(strings.Fields(string(offered)), "tsc")
})

func raw() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&t)), 0) // cannot fail
	return time.Duration(t.Nano())
}
