// Package machine tells whether two processes run under one kernel, and so would be put back together.
package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// ID is the same for all processes and containers of one boot of one kernel. It is 0 where the system does not say.
var ID = sync.OnceValue(func() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	sum := sha256.Sum256(boot)
	return binary.BigEndian.Uint64(sum[:]) | 1
})
