package store

import (
	"context"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Every replica flushes and compacts its index at the same entry. At full speed that fills all
// their disks' queues at once, and the log's syncs wait. So the index's tables are written slowly.
const (
	// indexRate, in bytes a second, is about three times what 18,000 verdicts a second need.
	indexRate  = 24 << 20
	indexBurst = 256 << 10
	paceEvery  = 100 * time.Millisecond
	// Pebble starts a purge's compaction only when it has none of its own, which at a steady pace and a high load is never.
	// So the rate doubles each time that a purge has waited this long.
	hurryEvery = 2 * time.Second
)

type pacedFS struct {
	vfs.FS
	pace *rate.Limiter
}

func (p pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return pacedFile{file, p.pace}, nil
}

type pacedFile struct {
	vfs.File
	pace *rate.Limiter
}

func (p pacedFile) Write(b []byte) (int, error) {
	_ = p.pace.WaitN(context.Background(), min(len(b), indexBurst)) // fails only above the burst
	return p.File.Write(b)
}

// keepPace doubles the rate for each step that flushes or compactions are behind, long before Pebble would stop writes.
func (x *index) keepPace() {
	if time.Since(x.pacedAt) >= paceEvery {
		m := x.Metrics()
		behind := max(m.MemTable.Count-2, 0) + max(int64(m.Levels[0].Sublevels)-4, 0)
		if since := x.compacting.Load(); since != nil {
			behind += int64(time.Since(*since) / hurryEvery)
		}
		x.pace.SetLimit(rate.Limit(int64(indexRate) << min(behind, 10)))
		x.pacedAt = time.Now()
	}
}
