// Package buffers reuses the memory of requests and answers.
package buffers

import (
	"bytes"
	"sync"
)

// largest has room for the answer to a full batch. Larger buffers are rare, and are left to the collector.
const largest = 256 << 10

var pool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Get returns an empty buffer.
func Get() *bytes.Buffer { return pool.Get().(*bytes.Buffer) }

// Put takes a buffer back. Nothing may use its bytes afterwards.
func Put(b *bytes.Buffer) {
	if b.Cap() <= largest {
		b.Reset()
		pool.Put(b)
	}
}
