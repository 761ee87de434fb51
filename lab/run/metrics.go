package run

// This file records the nodes' metrics.

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"regioncheck/internal/base/sleep"
)

// recordMetrics reads a node's metrics once a second, until ctx ends. It writes the samples that have changed, each
// after the milliseconds since start. A reading that fails, as in a fault, is left out.
func (h *host) recordMetrics(ctx context.Context, start time.Time, node string) error {
	dir := filepath.Join(h.Out, metricsDir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, node+".txt.gz"))
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	var before map[string]bool
	for sleep.Until(ctx, start.Add(time.Since(start).Truncate(time.Second)+time.Second)) == nil {
		reading, cancel := context.WithTimeout(ctx, time.Second)
		metrics, err := h.cluster.Ops(reading, node, "/metrics")
		cancel()
		if err != nil {
			continue
		}
		ms, now := time.Since(start).Milliseconds(), make(map[string]bool, len(before))
		for line := range bytes.Lines(metrics) {
			if now[string(line)] = true; line[0] != '#' && !before[string(line)] {
				_, _ = fmt.Fprintf(packed, "%d %s", ms, line) // Close returns any error.
			}
		}
		before = now
	}
	return errors.Join(packed.Close(), file.Close())
}
