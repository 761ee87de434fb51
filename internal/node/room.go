package node

import (
	"fmt"
	"os"
	"runtime/debug"

	"regioncheck/internal/base/confine"
	"regioncheck/internal/pki/identity"
)

// leastFiles leaves a node some hundreds for its own files and peers.
const leastFiles = 1024

// leastMemory is what each role needs in a small and idle cluster, with some to spare.
var leastMemory = map[identity.Role]int64{identity.Verifier: 64 << 20, identity.Coordinator: 256 << 20, identity.Ledger: 256 << 20}

// A room divides a node's limits.
type room confine.Limits

// check says what a node needs and lacks.
func (r room) check(role identity.Role) error {
	if r.Files < leastFiles {
		return fmt.Errorf("it may open %d files, and needs at least %d: raise the limit, as with LimitNOFILE or ulimit -n", r.Files, leastFiles)
	} else if least := leastMemory[role]; r.Memory < least {
		return fmt.Errorf("its cgroup may have %d MiB, and it needs at least %d: raise the memory limit", r.Memory>>20, least>>20)
	}
	return nil
}

// heap is where the collector works harder, in place of letting the heap grow. A coordinator shares its cgroup with its worker.
func (r room) heap(role identity.Role) int64 {
	if role == identity.Coordinator {
		return min(heapLimit, r.Memory/2)
	}
	return r.Memory / 4 * 3
}

func (r room) workerHeap() int64 { return min(workerHeap, r.Memory/3) }

// maxForwarded bounds the memory of the requests that are with the worker.
const maxForwarded = 8192

// Callers get half of the files, their requests to the worker an eighth, and those of /metrics and /readyz a sixteenth.
// Package identity gives an eighth to handshakes. The rest are for the node's own files and peers.
func (r room) connections() int64    { return min(maxConnections, r.Files/4) }
func (r room) streams() int64        { return r.Files / 4 }
func (r room) forwarded() int64      { return min(maxForwarded, r.Files/8) }
func (r room) opsConnections() int64 { return min(maxConnections, r.Files/16) }

// fit is for a node that has its process to itself.
func (r room) fit(role identity.Role) error {
	if err := r.check(role); err != nil {
		return err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(r.heap(role))
	}
	return nil
}
