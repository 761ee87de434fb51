package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
)

// packsAtOnce is how many packs a check reads. Each waits for one request at a time.
const packsAtOnce = 32

// A Share says which packs a check reads. The zero value is all of them.
type Share struct {
	// Part counts from 0 to before Parts. A pack's part follows from its name, and so stays the same as the backup grows.
	Part, Parts uint64
	// Good has the names of those that an earlier check has read.
	Good map[string]bool
	// Record, if set, is given a line with the name of each pack that is good.
	Record io.Writer
}

func (s Share) of(packs []pack.Info) []pack.Info {
	return slices.DeleteFunc(slices.Clone(packs), func(info pack.Info) bool {
		return binary.BigEndian.Uint64(info.Sum[:])%max(s.Parts, 1) != s.Part || s.Good[info.Name()]
	})
}

func (s Share) check(ctx context.Context, folder pack.Folder, packs []pack.Info, progress Progress) error {
	var mu sync.Mutex
	var done uint64
	return parallel.Try(packsAtOnce, packs, func(_ int, info *pack.Info) error {
		if err := folder.Check(ctx, info); err != nil && folder.Has(info) {
			return fmt.Errorf("the backup is damaged: %w", err)
		} else if pack.Lost(err) {
			return fmt.Errorf("the backup cannot be restored whole, unless the pack has expired since it was taken: %w", err)
		} else if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		done++
		progress(done, uint64(len(packs)))
		if s.Record == nil {
			return nil
		}
		_, err := fmt.Fprintln(s.Record, info.Name())
		return err
	})
}
