package verifier

import "time"

const (
	// KeptLife is how long a browser's connection is kept for its next check, which then needs no handshake and takes three
	// round trips fewer. Keeping is always on, and only RoomToKeep limits it. See journal/returning.md.
	KeptLife = 5 * time.Minute
	// keptSize is what one takes: in the heap, again for the collector's headroom, and in the kernel.
	keptSize = 20 << 10
	// otherMemory is what a verifier needs without them.
	otherMemory = 256 << 20
	leastKept   = 1024
)

// RoomToKeep returns how many connections a verifier with so many bytes of memory keeps. They get half of what is spare.
func RoomToKeep(memory uint64) int {
	return int(max(leastKept, (max(memory, otherMemory)-otherMemory)/2/keptSize))
}
