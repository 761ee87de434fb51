package queue

import (
	"io"
	"sync"

	"regioncheck/internal/base/sockets"
)

// A poller runs functions when a byte has come through a pipe. The byte waits in the runtime's
// network poller behind every connection that was ready before it. runtime.Gosched and timers do not:
// a busy scheduler looks at the network only every 10 ms.
type poller struct {
	pipe    io.Writer
	resumes chan func()
}

var thePoller = sync.OnceValue(func() *poller {
	const cores = 4096 // each has at most one byte in the pipe
	out, in, err := sockets.Default.Pipe()
	if err != nil {
		return nil
	}
	p := &poller{in, make(chan func(), cores)}
	go func() {
		for bytes := make([]byte, cores); ; {
			n, _ := out.Read(bytes) // Neither end is ever closed.
			for range n {
				(<-p.resumes)()
			}
		}
	}()
	return p
})

// AfterPendingReads calls resume once the requests that have arrived by now have been read.
func AfterPendingReads(resume func()) {
	p := thePoller()
	if p == nil { // out of descriptors
		resume()
		return
	}
	p.resumes <- resume
	_, _ = p.pipe.Write([]byte{0})
}
