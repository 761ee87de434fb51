package ledgertest

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// copying keeps MemFS.Lock apart from CrashClone. The first takes a read lock twice, so a copy that begins between the two deadlocks.
var copying sync.RWMutex

// A copyableDisk may be copied while its replica runs, and renews the lock on its folder.
type copyableDisk struct{ *vfs.MemFS }

func (d copyableDisk) Lock(name string) (io.Closer, error) {
	copying.Lock()
	defer copying.Unlock()
	return d.MemFS.Lock(name)
}
