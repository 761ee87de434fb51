package websocket

import "sync/atomic"

// Counts are what a verifier's loops have done with connections. Any goroutine may read them.
type Counts struct {
	// Full and Resumed count handshakes, and Reused the exchanges that needed none.
	Full, Resumed, Reused atomic.Uint64
	// Unused counts the connections that were closed, by either end, before any hello.
	Unused atomic.Uint64
	// Kept is how many wait for another exchange.
	Kept atomic.Int64
}
